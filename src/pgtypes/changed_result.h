#pragma once

#include "base/cause.h"

namespace varve::pgtypes {

// The message is PostgreSQL's, and Outbox adds the name of its routine, by which drivers know to prepare again.
inline Error ChangedResult() {
  return Error(sqlstate::kNotSupported, "cached plan must not change result type; prepare the statement again")
      .Because(Cause::kChangedResult);
}

}  // namespace varve::pgtypes
