#include "exec/kernels/unit_groups.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>

#include "catalog/files/masked_file.h"
#include "exec/kernels/groups/aggregation.h"
#include "scan/file_bytes.h"
#include "scan/footer.h"
#include "sql/fragment/own_keys.h"

namespace varve::exec::kernels {
namespace {

using sql::KeyRange;

// A run ends when its unfinished groups take this much, or that part of the memory for operators.
constexpr size_t kFullBytes = 64 << 20;
constexpr size_t kFullShare = 16;

// For each row group of a file, some keys that lie nowhere else in the scan.
std::vector<KeyRange> OwnKeysOf(const sql::pb::OwnKeys& keys, const duckdb::LogicalType& type, uint64_t file,
                                const scan::Footer& footer) {
  std::vector<KeyRange> all(footer.row_groups.size());
  const auto of_file = std::ranges::lower_bound(keys.ranges(), file, {}, &sql::pb::OwnKeys::Range::file);
  const scan::FileColumn* column = footer.schema->Find(keys.column());
  if (of_file == keys.ranges().end() || of_file->file() != file || column == nullptr || column->schema->type != type) {
    return all;
  }
  for (const auto [range, group] : std::views::zip(all, footer.row_groups)) {
    const scan::ChunkInfo& chunk = group.chunks[column->first_leaf];
    if (const auto bounds = scan::ValueRange(chunk, *column->schema)) {
      range = {bounds->first.GetValue<int64_t>(), bounds->second.GetValue<int64_t>()};
    } else if (chunk.null_count != group.rows) {
      range = {INT64_MIN, INT64_MAX};
    }
  }
  std::vector<KeyRange> own = all;
  for (size_t i = 0; i < own.size(); ++i) {
    own[i] = {std::max(own[i].low, of_file->low()), std::min(own[i].high, of_file->high())};
    for (size_t other = 0; other < all.size(); ++other) {
      if (other != i) own[i].Avoid(all[other]);
    }
  }
  return own;
}

class UnitGroups {
 public:
  UnitGroups(const TallySetup& setup, Cursor& cursor)
      : setup_(setup),
        cursor_(cursor),
        key_(cursor.terms().Get(*setup.pipeline.outputs.at(setup.plan.whole_scan().own_keys().group()))),
        output_(setup.context, setup.pipeline, setup.plan, setup.shuffles),
        unfinished_(cursor.terms(), &setup.numberings, nullptr) {
    groups_.Initialize(duckdb::Allocator::DefaultAllocator(), setup.pipeline.types(), kBatchRows);
  }

  // The cursor's current one.
  void AddUnit(KeyRange own) {
    Aggregation complete(cursor_.terms(), &setup_.numberings, nullptr);
    cursor_.selector().Finish([&](const Batch& batch) { Divide(batch, own, complete); });
    Send(complete, true);
  }

  bool IsFull() {
    const size_t memory = duckdb::BufferManager::GetBufferManager(setup_.context).GetMaxMemory();
    return unfinished_.all_bytes() > std::min(kFullBytes, memory / kFullShare) || unfinished_.is_nearly_full() ||
           output_.IsFull();
  }

  std::string Finish() {
    Send(unfinished_, false);
    return output_.Finish();
  }

 private:
  void Divide(const Batch& batch, KeyRange own, Aggregation& complete) {
    const Integers* keys = own.empty() ? nullptr : key_.AsIntegers(batch);
    if (keys == nullptr) return unfinished_.Add(batch);
    const simd::Bounds bounds = simd::FindBounds(keys->values, batch.size);
    if (keys->nulls == nullptr && bounds.min >= own.low && bounds.max <= own.high) return complete.Add(batch);

    int64_t* is_own = flags_.get();
    for (size_t i = 0; i < batch.size; ++i) {
      const bool is_null = keys->nulls != nullptr && keys->nulls[i] != 0;
      is_own[i] = !is_null && keys->values[i] >= own.low && keys->values[i] <= own.high ? 1 : 0;
    }
    for (const int flag : {0, 1}) {
      const size_t count = simd::ListFlags(is_own, flag, batch.size, positions_.get());
      part_.Take(batch, positions_.get(), count);
      if (count != 0) (flag == 1 ? complete : unfinished_).Add(part_);
    }
  }

  void Send(Aggregation& aggregation, bool is_whole) {
    if (aggregation.groups() == 0) return;
    aggregation.Close(is_whole);
    for (; aggregation.Next(groups_); groups_.Reset()) output_.Append(groups_);
  }

  const TallySetup& setup_;
  Cursor& cursor_;
  Term& key_;
  Output output_;
  Aggregation unfinished_;
  duckdb::DataChunk groups_;
  Batch part_;
  Buffer flags_, positions_;
};

}  // namespace

std::string GroupUnitByUnit(const TallySetup& setup, scan::FileScanner& scanner,
                            const std::shared_ptr<cache::ReadContext>& reads, Cursor& cursor,
                            columns::UnitSource& units) {
  const sql::pb::OwnKeys& keys = setup.plan.whole_scan().own_keys();
  UnitGroups groups(setup, cursor);
  std::optional<uint64_t> file;
  std::vector<KeyRange> own;
  while (!file || !groups.IsFull()) {
    const std::optional<columns::Unit> unit = units.Next();
    if (!unit) break;
    cursor.Start(unit);
    if (std::exchange(file, unit->file.id()) != unit->file.id()) {
      scan::FileBytes bytes = scanner.BytesOf(catalog::Unmasked(unit->file), reads);
      own = OwnKeysOf(keys, setup.pipeline.outputs.at(keys.group())->return_type, unit->file.id(),
                      *scanner.FooterOf(bytes));
    }
    groups.AddUnit(own.at(unit->row_group));
  }
  return groups.Finish();
}

}  // namespace varve::exec::kernels
