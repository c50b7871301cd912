#include "pgwire/copy_in.h"

#include "pgtypes/bytes.h"
#include "pgwire/limits.h"

namespace varve::pgwire {

CopyIn::CopyIn(const sql::CopyIn& statement, Session& session, Channel& channel, Interrupt& interrupt)
    : statement_(statement), session_(session), channel_(channel), interrupt_(interrupt) {
  // psql looks for lines, and for an end marker among them, unless it is told that the data is binary.
  using enum pgtypes::CopyFormat::Kind;
  if (statement.format.kind != kText && statement.format.kind != kCsv && statement.format.kind != kJson)
    format_ = pgtypes::Format::kBinary;
  if (statement.format.kind == kBinary && !statement.location && !channel_.out.encoding().is_utf8()) {
    throw Error(sqlstate::kNotSupported, "COPY FROM STDIN in the binary format needs client_encoding UTF8");
  }
  if (!channel_.copy_slots.try_acquire()) {
    throw Error(sqlstate::kOverloaded, "too many COPY statements are running on this coordinator");
  }
}

std::optional<std::string> CopyIn::Next() {
  if (stage_ == Stage::kUnasked) {
    channel_.out.CopyInResponse(format_, session_.CountColumns(statement_));
    stage_ = Stage::kReceiving;
  }
  while (stage_ == Stage::kReceiving) {
    const auto message = channel_.in.Take(kMaxMessageBytes);
    if (!message) {
      interrupt_.BeginWork();
      channel_.await_input();
      continue;
    }
    switch (message->type) {
      case 'd':
        return std::string(message->body);
      case 'c':
        stage_ = Stage::kDone;
        break;
      case 'f': {
        pgtypes::FieldReader reason(message->body);
        throw Error(sqlstate::kCanceled, "COPY from stdin failed: {}", channel_.out.encoding().ReadText(reason));
      }
      case 'H':
      case 'S':
        break;  // Sent with the statement, before the client knew that it was a COPY.
      default:
        throw Error(sqlstate::kProtocolViolation, "unexpected message of type {:#04x} during COPY", message->type);
    }
  }
  return std::nullopt;
}

void CopyIn::SkipRest() {
  while (stage_ == Stage::kReceiving) Next();
}

}  // namespace varve::pgwire
