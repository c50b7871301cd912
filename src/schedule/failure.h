#pragma once

#include "base/error.h"
#include "schedule/messages.pb.h"

// An error travels from a worker to its coordinator as a Failure.
namespace varve::schedule {

inline pb::FromWorker::Failure ToFailure(const Error& error) {
  pb::FromWorker::Failure failure;
  failure.set_sqlstate(error.code());
  failure.set_message(error.what());
  failure.set_cause(static_cast<uint32_t>(error.cause()));
  failure.set_object(error.object());
  return failure;
}

inline Error ToError(const pb::FromWorker::Failure& failure) {
  return Error(failure.sqlstate(), "{}", failure.message())
      .Because(static_cast<Cause>(failure.cause()), failure.object());
}

}  // namespace varve::schedule
