#pragma once

#include "base/error.h"
#include "base/fallback.h"

namespace varve {

[[noreturn]] inline void FailStatement(const char* condition) {
  NoteUnexpectedFallback(fmt::format("a statement broke the invariant {}", condition));
  throw Error(sqlstate::kInternal, "the statement has met a bug: {} does not hold", condition);
}

}  // namespace varve

// For an invariant of one statement's plan or rows. If it is broken, that statement fails and the process goes on.
#define VARVE_REQUIRE(condition) ((condition) ? void() : ::varve::FailStatement(#condition))
