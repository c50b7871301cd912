#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "pgtypes/values.h"
#include "pgwire/backend.h"
#include "pgwire/client_encoding.h"

namespace varve::pgwire {

// What a client must present, on a second connection, to cancel a statement.
struct CancelKey {
  int32_t process_id = 0;
  uint32_t secret = 0;
};

// The messages that have no body.
enum class Signal : char {
  kParseComplete = '1',
  kBindComplete = '2',
  kCloseComplete = '3',
  kEmptyQuery = 'I',
  kNoData = 'n',
  kPortalSuspended = 's',
};

enum class AuthenticationStep : int32_t { kOk = 0, kPassword = 3, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

// The bytes that wait to go to a client. Methods are named after the protocol's messages.
class Outbox {
 public:
  void AnswerEncryptionRequest(bool accept) { bytes_ += accept ? 'S' : 'N'; }
  void NegotiateProtocolVersion(int32_t version, std::span<const std::string> unknown_options);
  void Authentication(AuthenticationStep step, std::string_view data = {});
  void BackendKeyData(CancelKey key);
  void ParameterStatus(std::string_view name, std::string_view value);
  void ReadyForQuery(TransactionStatus status);

  void Send(Signal signal);
  void ParameterDescription(std::span<const pgtypes::TypeOid> types);
  void RowDescription(std::span<const pgtypes::ResultColumn> columns, std::span<const pgtypes::Format> formats);
  // Returns their number, which is 0 at the end. Adds nothing if `rows` throws.
  size_t DataRows(pgtypes::Rows& rows, size_t limit, std::span<const pgtypes::Format> formats);
  void CopyInResponse(pgtypes::Format format, size_t columns);
  void CommandComplete(std::string_view tag);
  void ErrorResponse(const Error& error) { Report('E', "ERROR", error); }
  void NoticeResponse(std::string_view message) { Report('N', "NOTICE", Error("00000", "{}", message)); }
  // The connection closes after this one.
  void Fatal(const Error& error) { Report('E', "FATAL", error); }

  ClientEncoding& encoding() { return encoding_; }
  std::string_view unsent() const { return std::string_view(bytes_).substr(sent_); }
  void MarkSent(size_t count);
  // Takes back the rest.
  void KeepUnsent(size_t count) { bytes_.resize(sent_ + count); }
  void PutBack(std::string_view messages) { bytes_ += messages; }
  void FreeIfLarge();

 private:
  void Text(std::string_view text);
  void Report(char type, std::string_view severity, const Error& error);

  ClientEncoding encoding_;
  std::string bytes_;
  size_t sent_ = 0;
};

}  // namespace varve::pgwire
