#pragma once

#include <expected>
#include <map>

#include "sql/region.pb.h"
#include "sql/summary/shared_values.h"

namespace varve::sql {

// Finds out how much of a summary holds for the files that one scan reads. For one thread.
class PartCheck {
 public:
  using File = catalog::pb::DataFile;

  // The cells that do not hold, so that their rows must be read instead.
  struct Gap {
    pb::Region region;  // Without values if there are none.
    uint64_t rows = 0;  // What that costs, as so many rows of a plain scan.
    size_t moved_members = 0;
  };

  // `files` are entries of `table`, and must outlive it.
  PartCheck(Probes& probes, const catalog::Table& table, std::vector<const File*> files, Probes::FindTable find)
      : probes_(probes), table_(table), files_(std::move(files)), find_(std::move(find)) {}

  using Digests = std::vector<std::shared_ptr<const std::string>>;
  // As SummaryFacts has them. Empty if a look-up cannot be made, or can find several rows.
  const std::optional<Digests>& DigestsOf(const pb::Summary& summary);
  // `sources` are those of the files that the part was made from. `counting` is its set, if the scan reads its
  // distinct counts. The error says why it is of no use.
  std::expected<Gap, std::string> GapOf(const pb::Summary& summary, const catalog::DerivedPart& part,
                                        const std::vector<const File*>& sources,
                                        const catalog::DerivedSet* counting = nullptr);
  // Compares the files' counted values ahead of the queries that will need that.
  void CompareFiles(const catalog::DerivedSet& set);
  // For a new part of the set, whose sources are the files.
  void AddComparisons(const catalog::DerivedSet& set, pb::SummaryFacts& facts);

 private:
  // Tells which values of a key the rows have that spoil their cells.
  using Doubt = std::function<std::optional<Probes::Touched>(const catalog::pb::Column& key)>;

  // Those of the files that may share a counted value with any other.
  struct Sharers {
    std::shared_ptr<const SharedValues> all;
    absl::flat_hash_map<catalog::FileId, const File*> listed;
    size_t crowded = 0;
  };

  // These two give false if the rows in doubt cannot be found.
  bool AddMoved(const pb::Summary& summary, const catalog::DerivedPart& part, std::vector<Doubt>& doubts,
                size_t& members);
  bool AddSharing(const catalog::DerivedSet& set, const catalog::pb::Column& counted, const catalog::DerivedPart& part,
                  const std::vector<const File*>& sources, std::vector<Doubt>& doubts);
  const Sharers& SharersOf(const catalog::DerivedSet& set, const catalog::pb::Column& counted);
  std::optional<Gap> Enclose(const pb::Summary& summary, const std::vector<Doubt>& doubts, uint64_t source_rows) const;
  const catalog::pb::Column& ColumnOf(catalog::ColumnId id) const;

  Probes& probes_;
  const catalog::Table& table_;
  const std::vector<const File*> files_;
  const Probes::FindTable find_;
  std::map<const pb::Summary*, std::optional<Digests>> digests_;
  std::map<std::tuple<catalog::ColumnId, const std::string*, std::string_view>, std::optional<MovedMembers>> moved_;
  std::map<catalog::ColumnId, Sharers> sharers_;
};

}  // namespace varve::sql
