#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <unordered_map>

#include "base/time.h"

namespace varve::schedule {

// Statements have one shape if they differ only in their numbers, strings and comments.
using Shape = size_t;
Shape ShapeOf(std::string_view sql);

// What the statements of each shape have cost, so that a wide but cheap dashboard is not admitted as if it were an
// analyst's scan, nor taken for a runaway on a cold worker. Tools write thousands of shapes, so one that has never run
// is judged by how such newcomers have lately turned out. No I/O and no lock.
class ShapeCosts {
 public:
  void Note(Shape shape, uint64_t rows, Duration work);
  // So many rows of the ordinary cost take as long. Never more than `rows`.
  uint64_t Weigh(Shape shape, uint64_t rows) const;

  // Whether its last run ended with little used.
  void NoteIfLight(Shape shape, bool is_light);
  // A run has lasted longer than a dashboard's would. A runaway must not have to end before the next is mistrusted.
  void NoteOverdue(Shape shape);
  bool IsLight(Shape shape) const;

  void NoteCpu(Shape shape, uint64_t rows, Duration cpu) { Entry(shape).last_run = {rows, cpu}; }
  // That its last run could have kept busy for a turn each, or more in proportion if this one has more `rows`.
  uint64_t MostThreads(Shape shape, uint64_t rows) const;

  // It is a query that needs a place in the queue, so the next one need not be parsed to be refused.
  void NoteQueued(Shape shape) { Entry(shape).queues = true; }
  bool Queues(Shape shape) const { return Find(shape).queues; }

 private:
  struct Run {
    uint64_t rows;
    Duration cpu;
  };
  struct Known {
    std::optional<double> weight;
    std::optional<bool> is_light;
    std::optional<Run> last_run;
    bool queues = false;
  };

  Known& Entry(Shape shape);
  Known Find(Shape shape) const;

  // When the newer is full, the older is forgotten. Shapes that are in use move to the newer.
  std::unordered_map<Shape, Known> newer_;
  std::unordered_map<Shape, Known> older_;
  // Running means over first runs.
  double newcomers_weight_ = 1;
  double newcomers_light_ = 0;
};

}  // namespace varve::schedule
