#include "pgwire/outbox.h"

#include "base/cause.h"
#include "pgtypes/bytes.h"
#include "pgwire/limits.h"
#include "pgwire/portal.h"

namespace varve::pgwire {
namespace {

using pgtypes::AppendInt;
using pgtypes::AppendMessage;

int16_t CodeOf(pgtypes::Format format) { return format == pgtypes::Format::kBinary ? 1 : 0; }

}  // namespace

void Outbox::NegotiateProtocolVersion(int32_t version, std::span<const std::string> unknown_options) {
  AppendMessage(bytes_, 'v', [&] {
    AppendInt(bytes_, version);
    AppendInt<int32_t>(bytes_, unknown_options.size());
    for (const std::string& option : unknown_options) Text(option);
  });
}

void Outbox::Authentication(AuthenticationStep step, std::string_view data) {
  AppendMessage(bytes_, 'R', [&] {
    AppendInt(bytes_, std::to_underlying(step));
    bytes_ += data;
  });
}

void Outbox::BackendKeyData(CancelKey key) {
  AppendMessage(bytes_, 'K', [&] {
    AppendInt(bytes_, key.process_id);
    AppendInt(bytes_, key.secret);
  });
}

void Outbox::ParameterStatus(std::string_view name, std::string_view value) {
  AppendMessage(bytes_, 'S', [&] {
    Text(name);
    Text(encoding_.EncodeLossily(value));
  });
}

void Outbox::ReadyForQuery(TransactionStatus status) {
  AppendMessage(bytes_, 'Z', [&] {
    bytes_ += status == TransactionStatus::kIdle ? 'I' : status == TransactionStatus::kOpen ? 'T' : 'E';
  });
}

void Outbox::Send(Signal signal) {
  AppendMessage(bytes_, std::to_underlying(signal), [] {});
}

void Outbox::ParameterDescription(std::span<const pgtypes::TypeOid> types) {
  if (types.size() > UINT16_MAX) throw Error(sqlstate::kLimitExceeded, "more than {} parameters", UINT16_MAX);
  AppendMessage(bytes_, 't', [&] {
    AppendInt<uint16_t>(bytes_, types.size());
    for (const pgtypes::TypeOid type : types) AppendInt(bytes_, type);
  });
}

void Outbox::RowDescription(std::span<const pgtypes::ResultColumn> columns, std::span<const pgtypes::Format> formats) {
  std::vector<std::string> names;  // First, as this may throw.
  for (const pgtypes::ResultColumn& column : columns) names.push_back(encoding_.Encode(column.name));
  AppendMessage(bytes_, 'T', [&] {
    AppendInt<int16_t>(bytes_, columns.size());
    for (size_t i = 0; i < columns.size(); ++i) {
      Text(names[i]);
      AppendInt<int32_t>(bytes_, 0);  // Of no table,
      AppendInt<int16_t>(bytes_, 0);  // and no column of one.
      AppendInt(bytes_, columns[i].type);
      AppendInt(bytes_, columns[i].length);
      AppendInt(bytes_, columns[i].modifier);
      AppendInt(bytes_, CodeOf(formats[i]));
    }
  });
}

size_t Outbox::DataRows(pgtypes::Rows& rows, size_t limit, std::span<const pgtypes::Format> formats) {
  const size_t whole = bytes_.size();
  try {
    return encoding_.EncodeRows(rows, limit, formats, bytes_);
  } catch (...) {
    bytes_.resize(whole);
    throw;
  }
}

void Outbox::CopyInResponse(pgtypes::Format format, size_t columns) {
  AppendMessage(bytes_, 'G', [&] {
    AppendInt<int8_t>(bytes_, CodeOf(format));
    AppendInt<int16_t>(bytes_, columns);
    for (size_t i = 0; i < columns; ++i) AppendInt(bytes_, CodeOf(format));
  });
}

void Outbox::CommandComplete(std::string_view tag) {
  AppendMessage(bytes_, 'C', [&] { Text(tag); });
}

void Outbox::MarkSent(size_t count) {
  sent_ += count;
  if (sent_ < bytes_.size()) return;
  bytes_.clear();
  sent_ = 0;
}

void Outbox::FreeIfLarge() {
  if (bytes_.empty() && bytes_.capacity() > kIdleBufferBytes) std::string().swap(bytes_);
}

// A zero byte inside the text would end it early, and the client would read the rest as further fields.
void Outbox::Text(std::string_view text) { bytes_.append(text.substr(0, text.find('\0'))) += '\0'; }

void Outbox::Report(char type, std::string_view severity, const Error& error) {
  const auto field = [this](char kind, std::string_view text) {
    bytes_ += kind;
    Text(text);
  };
  AppendMessage(bytes_, type, [&] {
    field('S', severity);
    field('V', severity);
    field('C', error.code());
    field('M', encoding_.EncodeLossily(error.what()));
    if (error.cause() == Cause::kChangedResult) field('R', "RevalidateCachedQuery");
    bytes_ += '\0';
  });
}

}  // namespace varve::pgwire
