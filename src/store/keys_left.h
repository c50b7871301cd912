#pragma once

#include "base/error.h"

namespace varve::store {

// What ObjectStore::Delete throws if the store answers, but keeps some of the keys. All the others are gone.
class KeysLeft : public Error {
 public:
  using Error::Error;
};

}  // namespace varve::store
