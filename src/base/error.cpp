#include "base/error.h"

#include <cerrno>
#include <cstdlib>
#include <new>
#include <system_error>
#include "base/cause.h"

namespace varve {

std::string_view CodeOfErrno(int cause) {
  if (cause == ENOSPC || cause == EDQUOT) return "53100";
  return cause == EMFILE || cause == ENFILE ? sqlstate::kOverloaded : sqlstate::kIoError;
}

Cause CauseOfErrno(int number) {
  return number == EMFILE || number == ENFILE ? Cause::kNoDescriptors : Cause::kUnstated;
}

bool IsOutOfDescriptors(const Error& error) { return error.cause() == Cause::kNoDescriptors; }

Error CurrentError() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return {sqlstate::kOutOfMemory, "out of memory"};
  } catch (const std::system_error& error) {
    const std::error_code cause = error.code();
    if (cause == std::errc::resource_unavailable_try_again) {
      return {sqlstate::kOverloaded, "a node cannot start a thread; try again"};
    }
    return Error(CodeOfErrno(cause.value()), "{}", error.what()).Because(CauseOfErrno(cause.value()));
  } catch (const std::exception& error) {
    return {sqlstate::kInternal, "internal error: {}", error.what()};
  }
}

void FailCheck(const char* condition, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace varve
