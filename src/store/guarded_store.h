#pragma once

#include <functional>
#include <memory>

#include "store/object_store.h"

namespace varve::store {

// Gives the same store, but each write and each deletion first calls `check`, and ends with what that throws. A call
// that has been held up, by retries or by a pause, checks again before it sends more.
std::shared_ptr<ObjectStore> Guarded(std::shared_ptr<ObjectStore> store, std::function<void()> check);

}  // namespace varve::store
