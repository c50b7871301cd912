#pragma once

#include <bitset>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "coordinator/choice/sample.h"

namespace varve::coordinator {

// Picks the columns of sorted copies. A copy serves a scan only if it has all the columns that this reads.
class CopyColumns {
 public:
  // `bytes_of` gives the size of a column's value.
  CopyColumns(std::span<const Sample> samples, const std::function<double(catalog::ColumnId)>& bytes_of);

  // `gains` has what each sample would gain from a copy that serves it. The columns grow from the `keys` by those
  // scans that gain the most for each further byte of a row, while that beats the `price` of a byte and the bytes fit
  // the `room`.
  std::set<catalog::ColumnId> Best(std::set<catalog::ColumnId> keys, std::span<const double> gains, double price,
                                   double room) const;
  // For each sample, whether it reads only these columns.
  std::vector<bool> AreAmong(const std::set<catalog::ColumnId>& columns) const;

 private:
  using Columns = std::bitset<256>;  // By their places in `ids_`.

  Columns BitsOf(const std::set<catalog::ColumnId>& columns) const;
  double BytesOf(const Columns& columns) const;

  std::vector<catalog::ColumnId> ids_;
  std::vector<double> bytes_;
  std::vector<Columns> readings_;        // Each list of columns that some sample reads.
  std::vector<double> shares_of_tiles_;  // Of the queries that read each list, apart from their narrowest filter.
  std::vector<std::optional<size_t>> readings_of_samples_;  // A sample with a column beyond the bits has none.
};

}  // namespace varve::coordinator
