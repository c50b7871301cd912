#pragma once

#include "catalog/ids.h"

namespace varve::meta {

struct Committed {
  catalog::Version version = 0;
  bool repeated = false;  // Its request_id had already made that version.
};

}  // namespace varve::meta
