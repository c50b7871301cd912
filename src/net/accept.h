#pragma once

#include <absl/functional/function_ref.h>

// The rule of every listener: whatever goes wrong with one connection costs that connection, and never the next.
namespace varve::net {

enum class AcceptNext {
  kAtOnce,
  kWhenReadable,
  kAfterAPause,  // The process is short of descriptors or memory, and the connection waits.
};

// Never blocks or throws. `take` gets a non-blocking descriptor, and sets it to -1 once something else will close it.
AcceptNext AcceptOne(int listener, absl::FunctionRef<void(int& descriptor)> take);

}  // namespace varve::net
