#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <deque>
#include <span>
#include <string>

// A bare numeric is exported as a decimal of one scale, which is all that other programs need. So that 2.50 and 2.5
// load back as they were, the file's footer has runs of rows, each with the least places that its numbers are shown in.
// They are spelled as pairs of a run's length and its least places, such as "3 0 120 2".
namespace varve::load {

// The footer's key for the column at this position.
std::string PlacesKey(size_t column);

// Of one column, through all the files of an export.
class PlacesRecorder {
 public:
  // `places` are as in catalog/stored_places.h.
  void Add(duckdb::Vector& numbers, duckdb::Vector& places, duckdb::idx_t count);
  // This appends the runs of the next rows to those of their file.
  void Take(uint64_t rows, std::string& text);

 private:
  struct Run {
    uint64_t rows = 0;
    int32_t least = 0;
  };

  std::deque<Run> runs_{1};
};

// Whether they are well spelled, and of just so many rows. Another program may have copied them to another file.
bool AreRunsOf(std::string_view runs, uint64_t rows);

void RegisterExportedPlaces(duckdb::DatabaseInstance& database);
// For a scan of files with these runs, which may be empty. `needed` is SQL for the places that the number needs.
std::string ExportedPlacesSql(const std::string& needed, std::span<const std::string> runs);

}  // namespace varve::load
