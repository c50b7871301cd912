#include "load/sources/csv_scan.h"

#include <duckdb/execution/partition_info.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <mutex>

#include "embedded/instance.h"

namespace varve::load {

struct ScannedFile {
  std::string path;
  TextPosition start;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvDialect, delimiter, quote, escape, null, is_postgres, is_spaced, is_single_line,
                                   refuses_two_readings, is_from_client, endings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CsvShape, dialect, columns, empty_rows, has_spare_delimiter, max_record_bytes,
                                   set_aside)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TextPosition, offset, line)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScannedFile, path, start)

namespace {

constexpr const char* kFunctionName = "varve_read_csv";
// A chunk costs by its columns, so a wide file's pieces must hold enough rows.
constexpr size_t kPieceBytesPerColumn = 8 << 10;

struct Input : duckdb::TableFunctionData {
  CsvShape shape;
  std::vector<ScannedFile> files;

  size_t piece_bytes() const { return std::max(kPieceBytes, shape.columns * kPieceBytesPerColumn); }
};

// Keeps a piece for as long as a vector has its texts.
struct PieceBuffer : duckdb::VectorBuffer {
  explicit PieceBuffer(std::shared_ptr<char[]> piece)
      : VectorBuffer(duckdb::VectorBufferType::OPAQUE_BUFFER), bytes(std::move(piece)) {}

  const std::shared_ptr<char[]> bytes;
};

struct Reading : duckdb::LocalTableFunctionState {
  size_t file = 0;
  size_t piece = 0;
  duckdb::buffer_ptr<PieceBuffer> buffer;
  std::optional<RecordReader> records;
  std::vector<CsvField> fields;
};

class Pieces : public duckdb::GlobalTableFunctionState {
 public:
  explicit Pieces(const Input& input) : input_(input) {
    for (const ScannedFile& file : input.files) {
      about_as_many_ += 1 + std::filesystem::file_size(file.path) / input.piece_bytes();
    }
  }

  duckdb::idx_t MaxThreads() const override { return about_as_many_; }

  bool HandOut(Reading& reading) {
    reading.records.reset();
    reading.buffer.reset();
    const CsvShape& shape = input_.shape;
    const std::lock_guard lock(mutex_);
    for (; file_ < input_.files.size(); ++file_, reader_.reset()) {
      const auto& [path, start] = input_.files[file_];
      if (!reader_) reader_.emplace(path, start.offset, shape.dialect, shape.max_record_bytes, input_.piece_bytes());
      std::optional<TextPiece> piece = reader_->Next();
      if (!piece) continue;
      reading.file = file_;
      reading.piece = handed_out_++;
      reading.buffer = duckdb::make_buffer<PieceBuffer>(piece->bytes);
      reading.records.emplace(*std::move(piece), shape.dialect, shape.max_record_bytes);
      return true;
    }
    return false;
  }

 private:
  const Input& input_;
  size_t about_as_many_ = 0;
  std::mutex mutex_;
  size_t file_ = 0;
  size_t handed_out_ = 0;
  std::optional<PieceReader> reader_;
};

void FillChunk(Reading& reading, const CsvShape& shape, duckdb::DataChunk& chunk) {
  duckdb::idx_t row = 0;
  for (; row < STANDARD_VECTOR_SIZE && NextCsvRow(*reading.records, shape, reading.fields); ++row) {
    for (size_t i = 0; i < shape.columns; ++i) {
      const CsvField& field = reading.fields[i];
      const std::string_view text = field.value_or("");
      duckdb::FlatVector::GetData<duckdb::string_t>(chunk.data[i])[row] = {text.data(),
                                                                           static_cast<uint32_t>(text.size())};
      if (!field) duckdb::FlatVector::Validity(chunk.data[i]).SetInvalid(row);
    }
  }
  if (row == 0) return;
  for (size_t i = 0; i < shape.columns; ++i) duckdb::StringVector::AddBuffer(chunk.data[i], reading.buffer);
  chunk.data.back().Reference(duckdb::Value::UBIGINT(reading.file));
  chunk.SetCardinality(row);
}

// A piece does not know its lines, nor whether an earlier one has a bad record too.
void ThrowFirstBadRecord(duckdb::ClientContext& context, const ScannedFile& file, const CsvShape& shape) {
  RecordReader records(file.path, file.start, shape.dialect, shape.max_record_bytes);
  std::vector<CsvField> fields;
  while (NextCsvRow(records, shape, fields)) {
    if (context.interrupted) throw duckdb::InterruptException();
  }
}

void Scan(duckdb::ClientContext& context, duckdb::TableFunctionInput& state, duckdb::DataChunk& chunk) {
  const auto& input = state.bind_data->Cast<Input>();
  auto& reading = state.local_state->Cast<Reading>();
  embedded::FromDuckDb([&] {
    do {
      if (context.interrupted) throw duckdb::InterruptException();
      try {
        if (reading.records) FillChunk(reading, input.shape, chunk);
      } catch (const Error& error) {
        if (!error.code().starts_with("53")) ThrowFirstBadRecord(context, input.files[reading.file], input.shape);
        throw;
      }
    } while (chunk.size() == 0 && state.global_state->Cast<Pieces>().HandOut(reading));
  });
}

duckdb::unique_ptr<duckdb::FunctionData> Bind(duckdb::ClientContext&, duckdb::TableFunctionBindInput& call,
                                              duckdb::vector<duckdb::LogicalType>& types,
                                              duckdb::vector<std::string>& names) {
  auto input = duckdb::make_uniq<Input>();
  nlohmann::json::parse(call.inputs[0].ToString()).get_to(input->shape);
  nlohmann::json::parse(call.inputs[1].ToString()).get_to(input->files);
  for (size_t i = 0; i < input->shape.columns; ++i) names.push_back(fmt::format("c{}", i));
  types.assign(names.size(), duckdb::LogicalType::VARCHAR);
  names.emplace_back("file_index");
  types.emplace_back(duckdb::LogicalType::UBIGINT);
  return input;
}

}  // namespace

void RegisterCsvScan(duckdb::DatabaseInstance& database) {
  duckdb::TableFunction function(kFunctionName, {duckdb::LogicalType::VARCHAR, duckdb::LogicalType::VARCHAR}, Scan,
                                 Bind);
  function.init_global =
      [](duckdb::ClientContext&,
         duckdb::TableFunctionInitInput& call) -> duckdb::unique_ptr<duckdb::GlobalTableFunctionState> {
    return duckdb::make_uniq<Pieces>(call.bind_data->Cast<Input>());
  };
  function.init_local = [](duckdb::ExecutionContext&, duckdb::TableFunctionInitInput&,
                           duckdb::GlobalTableFunctionState*) -> duckdb::unique_ptr<duckdb::LocalTableFunctionState> {
    return duckdb::make_uniq<Reading>();
  };
  function.get_partition_data = [](duckdb::ClientContext&, duckdb::TableFunctionGetPartitionInput& call) {
    return duckdb::OperatorPartitionData(call.local_state->Cast<Reading>().piece);
  };
  duckdb::ExtensionLoader(database, "varve").RegisterFunction(function);
}

std::string CsvScanSql(std::span<const SourceFile> files) {
  nlohmann::json scanned;
  for (const SourceFile& file : files) scanned.push_back(ScannedFile{file.path, file.first_row});
  return fmt::format("{}({}, {})", kFunctionName, Literal(nlohmann::json(files.front().layout.csv).dump()),
                     Literal(scanned.dump()));
}

}  // namespace varve::load
