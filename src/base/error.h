#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <exception>
#include <source_location>
#include <string>
#include <string_view>
#include <utility>

namespace varve {

namespace sqlstate {
inline constexpr std::string_view kCannotConnect = "08001";
inline constexpr std::string_view kConnectionFailure = "08006";
inline constexpr std::string_view kProtocolViolation = "08P01";
inline constexpr std::string_view kNotSupported = "0A000";
inline constexpr std::string_view kDataException = "22000";
inline constexpr std::string_view kOutOfRange = "22003";
inline constexpr std::string_view kDatetimeOverflow = "22008";
inline constexpr std::string_view kInvalidEncoding = "22021";
inline constexpr std::string_view kInvalidParameter = "22023";  // Also a version or time that does not exist yet.
inline constexpr std::string_view kInvalidText = "22P02";
inline constexpr std::string_view kInvalidBinary = "22P03";
inline constexpr std::string_view kBadFile = "22P04";
inline constexpr std::string_view kNotNullViolation = "23502";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kReadOnly = "25006";
inline constexpr std::string_view kNoTransaction = "25P01";
inline constexpr std::string_view kFailedTransaction = "25P02";
inline constexpr std::string_view kIdleTimeout = "25P03";
inline constexpr std::string_view kUndefinedStatement = "26000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kDependentObjects = "2BP01";
inline constexpr std::string_view kUndefinedCursor = "34000";
inline constexpr std::string_view kUndefinedSchema = "3F000";
inline constexpr std::string_view kWriteConflict = "40001";
inline constexpr std::string_view kOutcomeUnknown = "40003";
inline constexpr std::string_view kNotAllowed = "42501";
inline constexpr std::string_view kSyntaxError = "42601";
inline constexpr std::string_view kDuplicateColumn = "42701";
inline constexpr std::string_view kUndefinedColumn = "42703";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kDuplicateObject = "42710";
inline constexpr std::string_view kTypeMismatch = "42804";
inline constexpr std::string_view kWrongObjectType = "42809";
inline constexpr std::string_view kUndefinedFunction = "42883";
inline constexpr std::string_view kUndefinedTable = "42P01";
inline constexpr std::string_view kDuplicateCursor = "42P03";
inline constexpr std::string_view kDuplicateStatement = "42P05";
inline constexpr std::string_view kDuplicateSchema = "42P06";
inline constexpr std::string_view kDuplicateTable = "42P07";
inline constexpr std::string_view kIndeterminateType = "42P18";
inline constexpr std::string_view kOverloaded = "53000";
inline constexpr std::string_view kOutOfMemory = "53200";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kLimitExceeded = "54000";
inline constexpr std::string_view kTooComplex = "54001";
inline constexpr std::string_view kCanceled = "57014";
inline constexpr std::string_view kShutdown = "57P01";
inline constexpr std::string_view kUnavailable =
    "57P03";  // A needed node or the store did not answer; nothing changed.
inline constexpr std::string_view kIoError = "58030";
inline constexpr std::string_view kMissingFile = "58P01";
inline constexpr std::string_view kVersionExpired = "72000";
inline constexpr std::string_view kInternal = "XX000";
inline constexpr std::string_view kCorrupt = "XX001";
}  // namespace sqlstate

enum class Cause : uint8_t;  // Its values are in base/cause.h, so that a new one compiles only its users again.

// The one exception that crosses layers. Its message is written for the user who will read it, so code that must tell
// errors apart looks at the SQLSTATE and the cause, never at the message.
// Each copy owns its message: those of std::runtime_error share one, in a way that ThreadSanitizer takes for a race.
class Error : public std::exception {
 public:
  template <typename... Args>
  Error(std::string_view code, fmt::format_string<Args...> format, Args&&... args)
      : message_(fmt::format(format, std::forward<Args>(args)...)), code_(code) {}

  const char* what() const noexcept override { return message_.c_str(); }
  // The SQLSTATE.
  const std::string& code() const { return code_; }
  Cause cause() const { return cause_; }
  // The cause says what this number stands for, such as a file's ID.
  uint64_t object() const { return object_; }

  // Returns the same error with that cause, as in `throw Error(...).Because(Cause::kDataFile, file.id())`.
  Error Because(Cause cause, uint64_t object = 0) const {
    Error result = *this;
    result.cause_ = cause;
    result.object_ = object;
    return result;
  }

  // Returns the same error under another message. Code that adds context uses this, so that the cause is not lost.
  template <typename... Args>
  Error Reworded(fmt::format_string<Args...> format, Args&&... args) const {
    return Error(code_, format, std::forward<Args>(args)...).Because(cause_, object_);
  }

 private:
  std::string message_;
  std::string code_;
  Cause cause_{};
  uint64_t object_ = 0;
};

// The SQLSTATE for a failed call about a node's own files or sockets.
std::string_view CodeOfErrno(int cause);
// Whether it is the 53000 of a node that has no descriptor to spare.
bool IsOutOfDescriptors(const Error& error);

// Call inside a catch block. Anything but an Error is our bug, or memory running out.
Error CurrentError();

[[noreturn]] void FailCheck(const char* condition, std::source_location where = std::source_location::current());

}  // namespace varve

// A broken invariant stops the process: a crash beats a wrong answer. Never use it on input.
#define VARVE_CHECK(condition) ((condition) ? void() : ::varve::FailCheck(#condition))
