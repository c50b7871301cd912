#pragma once

#include <string>

namespace varve::sql {

// Takes the front of a run's output, whenever that has grown too large to hold.
class Overflow {
 public:
  virtual ~Overflow() = default;
  // `piece` is a batch by itself.
  virtual void Add(std::string piece) = 0;
  // The size of all output so far, handed over or not.
  virtual void NoteSize(size_t /*bytes*/) {}
  // The run begins again.
  virtual void Clear() = 0;
};

}  // namespace varve::sql
