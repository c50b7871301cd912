#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/cancel.h"
#include "catalog/snapshot.h"
#include "load/sources/input.h"
#include "load/support/turns.h"
#include "load/write/write_target.h"
#include "load/write/written_file.h"
#include "pgtypes/copy_format.h"
#include "sql/cursor.h"
#include "store/object_store.h"

namespace varve::load {

class MaskWriter;
struct PeriodCuts;
class RowOrigins;
struct SplicedRowGroup;
using RowGroupSource = std::function<std::optional<SplicedRowGroup>()>;

struct RowSink {
  std::function<void(const RowSource&)> add;
  std::function<void()> start_again;
};

struct LoaderOptions {
  std::filesystem::path scratch_dir;
  uint64_t memory_bytes = 0;
  size_t threads = 1;
  // If set, it is shown the first few hundred MB of each write, before they are uploaded.
  WrittenFileWatcher on_file;
};

// Rewrites rows as table files (sorted by cluster_by, cut at the target size, with statistics) and puts them in the
// store. Committing them is the caller's job. Thread-safe; it throws nothing but varve::Error.
class Loader {
 public:
  Loader(LoaderOptions options, std::shared_ptr<store::ObjectStore> store);
  ~Loader();

  store::ObjectStore& store() const;
  // Whether so much input takes turns with other loads.
  bool IsLarge(uint64_t bytes) const;
  // How many bytes of decoded rows one write may be encoding.
  uint64_t encoding_bytes() const;
  // To hold while a query makes rows for these columns. Its chunks have room for 2,048 of each
  // fixed-size array, however few their rows, so it waits until they fit beside those of other writes. Not reentrant.
  std::optional<Turns::Turn> AwaitRoomForArrays(const std::vector<catalog::pb::Column>& columns,
                                                const Cancellation& cancel);
  // To hold during a large WriteSorted, if several may come at once. There is memory for one with each thread.
  Turns::Turn AwaitRoomForSort(const Cancellation& cancel);
  // To hold from before a ReadFiles of so much input until its rows are gone.
  std::optional<Turns::Turn> AwaitRoomToRead(uint64_t bytes, const Cancellation& cancel);
  // For a large load. Null if it would not help. It is harmless if the table changes before WriteFiles.
  std::shared_ptr<HeadStart> StartEarly(const catalog::TableDefinition& table, const InputOptions& options);

  // The columns of a new table for these files, with IDs from 1.
  std::vector<catalog::pb::Column> InferColumns(const std::vector<InputFile>& files, const Cancellation& cancel,
                                                const InputOptions& options = {}, const Notify& notify = {});
  std::vector<catalog::pb::NewFile> WriteFiles(const std::vector<InputFile>& files, const WriteTarget& target,
                                               const Cancellation& cancel, const InputOptions& options = {},
                                               const Notify& notify = {});
  // Gives the rows that WriteFiles would write to a table with these columns, but only the values of those at the
  // positions `wanted`. A position beyond them stands for a BOOLEAN that nobody looks at.
  RowSource ReadFiles(const std::vector<InputFile>& files, const std::vector<catalog::pb::Column>& columns,
                      std::span<const uint64_t> wanted, const Cancellation& cancel, const InputOptions& options);
  // `rows` has the table's columns, in its order.
  std::vector<catalog::pb::NewFile> WriteRows(const RowSource& rows, const WriteTarget& target,
                                              const Cancellation& cancel);
  std::vector<catalog::pb::NewFile> WriteRows(sql::Cursor& rows, const WriteTarget& target,
                                              const Cancellation& cancel) {
    return WriteRows([&] { return rows.NextChunk(); }, target, cancel);
  }
  // Sorts by cluster_by the rows that `make` gives to its sink.
  std::vector<catalog::pb::NewFile> WriteSorted(const std::function<void(const RowSink&)>& make,
                                                const WriteTarget& target, const Cancellation& cancel);
  // Sorts by the table's period and cluster_by. The shares are read in parallel. See PeriodSort::Add.
  std::vector<catalog::pb::NewFile> WritePeriods(std::span<const RowSource> shares, const PeriodCuts& cuts,
                                                 RowOrigins& origins, const WriteTarget& target,
                                                 const Cancellation& cancel);
  // At most one file, with these row groups.
  std::vector<catalog::pb::NewFile> Splice(const RowGroupSource& groups, const WriteTarget& target,
                                           const Cancellation& cancel);
  // The loader must outlive it.
  std::unique_ptr<MaskWriter> NewMaskWriter();

 private:
  struct State;
  class Reading;
  std::unique_ptr<State> state_;
};

}  // namespace varve::load
