#include "coordinator/services/file_names.h"

#include "base/cancel_scope.h"
#include "base/crypto.h"
#include "worker/protocol/services.h"

namespace varve::coordinator {

// The number is random so that a worker that outlives this process gets nothing from the next at its address.
FileNames::Ticket::Ticket(FileNames& names, meta::Upload& upload) : names_(names) {
  namer_.set_address(names.address_);
  namer_.set_ticket(RandomId());
  auto entry = std::make_shared<Entry>();
  entry->upload = &upload;
  entry->statement = CancelScope::Current();
  const std::lock_guard lock(names.mutex_);
  names.entries_.emplace(namer_.ticket(), std::move(entry));
}

FileNames::Ticket::~Ticket() {
  const auto entry = names_.Find(namer_.ticket());
  const std::scoped_lock lock(entry->mutex, names_.mutex_);
  entry->upload = nullptr;
  names_.entries_.erase(namer_.ticket());
}

void FileNames::Serve(net::Server& server, std::string address) {
  address_ = std::move(address);
  server.ServeCalls(worker::kFileNameService,
                    [this](const std::string& ticket) { return std::to_string(NewFileId(std::stoull(ticket))); });
}

std::shared_ptr<FileNames::Entry> FileNames::Find(uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(ticket);
  return found == entries_.end() ? std::make_shared<Entry>() : found->second;
}

catalog::FileId FileNames::NewFileId(uint64_t ticket) {
  const auto entry = Find(ticket);
  const std::lock_guard lock(entry->mutex);
  if (entry->upload == nullptr) throw Error(sqlstate::kCanceled, "the write has ended");
  const CancelScope statement(entry->statement);
  return entry->upload->NewFileId();
}

}  // namespace varve::coordinator
