#pragma once

#include <memory>
#include <vector>

#include "scan/unit_plan.h"

namespace varve::scan {

// Gathers what one thread's filters remove, and passes it on to the schema's advisor every few units.
class FilterNotes {
 public:
  ~FilterNotes() { Flush(); }

  void StartUnit(const Footer& footer, const UnitPlan& plan, std::span<const ScanColumn> request);
  // `column` is the unit's, at `position` of the request.
  void Note(const UnitPlan& plan, size_t position, const ScanColumn& asked, const columns::Column& column,
            double passing_share);

 private:
  void NoteJoin(const UnitPlan& plan, size_t position, const ScanColumn& asked);
  FilterTally& TallyOf(const UnitPlan& plan, size_t position, const ScanColumn& asked, uint64_t attribute);
  void Flush();

  std::shared_ptr<const FileSchema> schema_;
  std::vector<FilterTally> tallies_;  // By position.
  double scanned_rows_ = 0;
  int units_ = 0;
};

}  // namespace varve::scan
