#pragma once

#include <expected>
#include <map>

#include "catalog/files/bounds.h"
#include "sql/region.pb.h"
#include "sql/summary/probes.h"

namespace varve::sql {

// Finds out how much of a summary holds for the files that one scan reads. For one thread.
class PartCheck {
 public:
  using File = catalog::pb::DataFile;

  // The cells that do not hold, so that their rows must be read instead.
  struct Gap {
    pb::Region region;  // Without values if there are none.
    uint64_t rows = 0;  // What that costs, as so many rows of a plain scan.
  };

  // `files` are entries of `table`, and must outlive it.
  PartCheck(Probes& probes, const catalog::Table& table, std::vector<const File*> files, Probes::FindTable find)
      : probes_(probes), table_(table), files_(std::move(files)), find_(std::move(find)) {}

  // As SummaryFacts has them. Empty if a look-up cannot be made, or can find several rows.
  const std::optional<std::vector<std::string>>& DigestsOf(const pb::Summary& summary);
  // `sources` are those of the files that the part was made from. The error says why it is of no use.
  std::expected<Gap, std::string> GapOf(const pb::Summary& summary, const catalog::DerivedPart& part,
                                        const std::vector<const File*>& sources);

 private:
  // Tells which values of a key the rows have that spoil their cells.
  using Doubt = std::function<std::optional<Probes::Touched>(const catalog::pb::Column& key)>;

  bool AddSharing(const catalog::pb::Column& counted, const std::vector<const File*>& sources,
                  std::vector<Doubt>& doubts);
  std::optional<Gap> Enclose(const pb::Summary& summary, const std::vector<Doubt>& doubts, uint64_t source_rows) const;
  const catalog::pb::Column& ColumnOf(catalog::ColumnId id) const;

  Probes& probes_;
  const catalog::Table& table_;
  const std::vector<const File*> files_;
  const Probes::FindTable find_;
  std::map<const pb::Summary*, std::optional<std::vector<std::string>>> digests_;
  std::map<catalog::ColumnId, std::map<const File*, catalog::Bounds>> bounds_;
};

}  // namespace varve::sql
