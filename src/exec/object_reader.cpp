#include "exec/object_reader.h"

#include "base/files.h"
#include "base/waiting.h"
#include "embedded/instance.h"
#include "exec/fragment/table_reader.h"
#include "exec/write/store_input.h"
#include "sql/object_scan.h"

namespace varve::exec {
namespace {

struct ReadingTools : duckdb::TableFunctionInfo {
  explicit ReadingTools(FragmentWriter& fragment_writer) : writer(fragment_writer) {}

  FragmentWriter& writer;
};

uint64_t BytesOf(const pb::StoreInput& input) {
  uint64_t bytes = 0;
  for (const pb::StoreInput::Object& object : input.objects()) bytes += object.bytes();
  return bytes;
}

// One unit's objects, on the local disk.
struct OpenShare {
  OpenShare(FragmentWriter& writer, const pb::StoreInput& input, const duckdb::PhysicalTableScan& scan,
            const Cancellation& cancel)
      : turn(writer.loader().AwaitRoomToRead(BytesOf(input), cancel)),
        memory(turn ? writer.options().borrow_memory() : nullptr),
        dir(writer.options().loader.scratch_dir),
        fetched(FetchForQuery(input, *writer.options().open_bucket(input.bucket()), dir.path(), cancel)) {
    std::vector<uint64_t> wanted;
    for (const duckdb::ColumnIndex& column : scan.column_ids) wanted.push_back(column.GetPrimaryIndex());
    rows = writer.loader().ReadFiles(fetched.files, scan.bind_data->Cast<sql::ObjectScanData>().columns, wanted, cancel,
                                     fetched.options);
  }

  const std::optional<load::Turns::Turn> turn;
  const std::shared_ptr<void> memory;
  const ScratchDir dir;
  const FetchedInput fetched;
  load::RowSource rows;
};

class ObjectReader : public duckdb::GlobalTableFunctionState {
 public:
  ObjectReader(duckdb::ClientContext& context, const duckdb::PhysicalTableScan& scan)
      : environment_(*context.registered_state->Get<ScanEnvironment>(ScanEnvironment::kKey)), scan_(scan) {}

  // Leaves `out` empty at the end.
  void Read(duckdb::DataChunk& out) {
    duckdb::DataChunk* chunk = nullptr;
    while ((chunk = share_ ? share_->rows() : nullptr) == nullptr) {
      share_.reset();
      const std::optional<columns::Unit> unit = environment_.next_unit(rows_);
      if (!unit) return;
      pb::StoreInput input;
      if (!input.ParseFromString(unit->file.objects())) throw Error(sqlstate::kCorrupt, "a share is malformed");
      const Waiting for_turn_and_store;
      share_.emplace(scan_.function.function_info->Cast<ReadingTools>().writer, input, scan_,
                     environment_.reads->cancel);
    }
    rows_ += chunk->size();
    out.Reference(*chunk);
  }

 private:
  ScanEnvironment& environment_;
  const duckdb::PhysicalTableScan& scan_;
  std::optional<OpenShare> share_;
  uint64_t rows_ = 0;
};

}  // namespace

duckdb::TableFunction ObjectReaderFunction(FragmentWriter& writer) {
  duckdb::TableFunction function = sql::ObjectScanFunction();
  function.function_info = duckdb::make_shared_ptr<ReadingTools>(writer);
  function.init_global =
      [](duckdb::ClientContext& context,
         duckdb::TableFunctionInitInput& input) -> duckdb::unique_ptr<duckdb::GlobalTableFunctionState> {
    return duckdb::make_uniq<ObjectReader>(context, input.op->Cast<duckdb::PhysicalTableScan>());
  };
  function.function = [](duckdb::ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk& out) {
    embedded::FromDuckDb([&] { input.global_state->Cast<ObjectReader>().Read(out); });
  };
  return function;
}

}  // namespace varve::exec
