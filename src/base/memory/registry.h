#pragma once

#include <cstdint>

// What the keeper does to the process's accounts and caches.
namespace varve::memory {

// Returns how many bytes they freed.
int64_t AskCachesToYield(int64_t bytes);
// Cancels the statements that hold most, until those on their way out cover `excess`. It spares those below `least`.
void StopLargestStatements(int64_t excess, int64_t least);

}  // namespace varve::memory
