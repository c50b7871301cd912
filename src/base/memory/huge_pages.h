#pragma once

#include <cstddef>

// A short query touches thousands of small pages, and a virtual machine takes 50 ns to look each one up. Where the
// system has no huge pages, these change nothing. See journal/wake-ups-and-misses.md.
namespace varve::memory {

// Asks for the program's code and constants, which all nodes of a host share.
void PutProgramInHugePages();
// Asks for the first `bytes` of the heap of small objects, which at worst become resident in full. Call it early.
void PutHeapInHugePages(size_t bytes);

}  // namespace varve::memory
