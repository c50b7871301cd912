#pragma once

namespace varve::memory {

// Asks the system to keep the program's code and constants in huge pages, which all nodes of a host share. A short
// query runs through thousands of small ones, and each costs a virtual machine 50 ns to look up. Where the system
// cannot do that, nothing changes. See journal/wake-ups-and-misses.md.
void PutProgramInHugePages();

}  // namespace varve::memory
