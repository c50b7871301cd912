#include "base/error.h"

#include <cstdlib>
#include <new>

namespace varve {

Error CurrentError() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return {sqlstate::kOutOfMemory, "out of memory"};
  } catch (const std::exception& error) {
    return {sqlstate::kInternal, "internal error: {}", error.what()};
  }
}

void FailCheck(const char* condition, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace varve
