#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "meta/client.h"

namespace varve::coordinator {

// Sees to store::DatabaseId, without which no worker starts and no backup is taken. The first worker may come when the
// store takes no more writes, but a coordinator's first lease shows that it takes them now. The thread then ends.
std::jthread NameDatabase(meta::Client& meta, std::shared_ptr<store::ObjectStore> store,
                          std::function<void(std::string)> on_named);

}  // namespace varve::coordinator
