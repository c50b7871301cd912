#pragma once

#include <memory>
#include <optional>

#include "base/error.h"
#include "coordinator/session/request_trace.h"
#include "pgtypes/values.h"

namespace varve::coordinator {

struct CutShort {
  uint64_t rows = 0;
  Error error;
};

// Notes in `trace` how the result of a request's query ends: with a hash of its rows, or with a fault after some of
// them. In a repeat, `first` ends it as it did at first.
std::unique_ptr<pgtypes::Rows> TraceRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<RequestTrace> trace,
                                         uint64_t key, std::optional<CutShort> first);

// Reads them all. Their order does not matter.
bool GiveAnswer(pgtypes::Rows& rows, const catalog::pb::RequestTrace::Answer& answer);

}  // namespace varve::coordinator
