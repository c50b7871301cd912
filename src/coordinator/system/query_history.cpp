#include "coordinator/system/query_history.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <fstream>
#include <optional>

#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "base/time.h"

namespace varve::coordinator {
namespace {

constexpr Duration kWritePeriod = 1s;

struct Header {
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

void AppendRecord(const pb::QueryRecord& record, std::string& out) {
  const std::string body = record.SerializeAsString();
  const Header header{body.size(), HashBytes(body)};
  out.append(reinterpret_cast<const char*>(&header), sizeof header).append(body);
}

// Empty at the end, and at the first damage.
std::optional<pb::QueryRecord> TakeRecord(std::string_view& rest) {
  Header header;
  if (rest.size() < sizeof header) return std::nullopt;
  rest.copy(reinterpret_cast<char*>(&header), sizeof header);
  const std::string_view body = rest.substr(sizeof header, header.bytes);
  pb::QueryRecord record;
  if (HashBytes(body) != header.checksum || !record.ParseFromString(body)) return std::nullopt;
  rest.remove_prefix(sizeof header + body.size());
  return record;
}

std::vector<pb::QueryRecord> RecordsIn(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  std::vector<pb::QueryRecord> records;
  std::string_view rest = content;
  while (std::optional<pb::QueryRecord> record = TakeRecord(rest)) records.push_back(*std::move(record));
  return records;
}

}  // namespace

QueryHistory::QueryHistory(const std::filesystem::path& dir) : older_(dir / "queries.old"), newer_(dir / "queries") {
  for (const std::filesystem::path& path : {older_, newer_}) {
    for (pb::QueryRecord& record : RecordsIn(path)) {
      earlier_.push_back(std::move(record));
      if (earlier_.size() > kKeptQueries) earlier_.pop_front();
    }
  }
  // The last record may be torn, so all are written anew.
  unwritten_ = earlier_;
  remove(older_);
  remove(newer_);
  Save();
  writer_ = std::jthread(std::bind_front(&QueryHistory::KeepWriting, this));
}

void QueryHistory::SetDatabase(std::string id) {
  const std::lock_guard lock(mutex_);
  database_ = std::move(id);
}

void QueryHistory::Add(pb::QueryRecord record) {
  const std::lock_guard lock(mutex_);
  record.set_database(database_);
  unwritten_.push_back(std::move(record));
  if (unwritten_.size() > kKeptQueries) unwritten_.pop_front();
  if (!earlier_.empty() && earlier_.size() + ++added_ > kKeptQueries) earlier_.pop_front();
}

void QueryHistory::ReportEarlier(pb::Activity& activity) const {
  const std::lock_guard lock(mutex_);
  for (const pb::QueryRecord& record : earlier_) {
    pb::QueryRecord& shown = *activity.add_queries() = record;
    if (!record.database().empty() && record.database() != database_) shown.clear_user_id();
    shown.clear_database();
  }
}

void QueryHistory::Forget(const QueryIds& ids) {
  const auto is_forgotten = [&](const pb::QueryRecord& record) { return ids.contains(record.query_id()); };
  const std::lock_guard files_lock(files_mutex_);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(earlier_, is_forgotten);
    std::erase_if(unwritten_, is_forgotten);
  }
  for (const std::filesystem::path& path : {older_, newer_}) {
    try {
      std::vector<pb::QueryRecord> records = RecordsIn(path);
      if (std::erase_if(records, is_forgotten) == 0) continue;
      std::string bytes;
      for (const pb::QueryRecord& record : records) AppendRecord(record, bytes);
      File(path, O_WRONLY | O_TRUNC).Write(bytes);
    } catch (const std::exception& error) {
      spdlog::warn("the history of queries in {} is given up: {}", path.string(), error.what());
      remove(path);
    }
  }
}

void QueryHistory::KeepWriting(const std::stop_token& stop) {
  std::mutex idle;
  for (std::unique_lock lock(idle); !stop.stop_requested(); Save()) {
    std::condition_variable_any().wait_for(lock, stop, kWritePeriod, [] { return false; });
  }
  Save();
}

void QueryHistory::Save() {
  const std::lock_guard files_lock(files_mutex_);
  std::unique_lock lock(mutex_);
  const std::deque<pb::QueryRecord> batch = std::exchange(unwritten_, {});
  lock.unlock();
  if (batch.empty()) return;
  std::string bytes;
  for (const pb::QueryRecord& record : batch) AppendRecord(record, bytes);
  try {
    if (records_in_newer_ >= kKeptQueries && exists(newer_)) rename(newer_, older_);
    if (records_in_newer_ >= kKeptQueries) records_in_newer_ = 0;
    File(newer_, O_WRONLY | O_CREAT | O_APPEND).Write(bytes);
    records_in_newer_ += batch.size();
  } catch (const std::exception& error) {
    records_in_newer_ = kKeptQueries;  // Nothing may follow a torn record.
    if (!std::exchange(has_failed_, true)) spdlog::warn("the history of queries is not saved: {}", error.what());
  }
}

}  // namespace varve::coordinator
