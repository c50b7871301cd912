#include "sql/split/batch.h"

#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

constexpr duckdb::field_id_t kRowsField = 100;
constexpr duckdb::field_id_t kColumnsField = 101;

}  // namespace

BatchWriter::BatchWriter(duckdb::Allocator& allocator, const duckdb::vector<duckdb::LogicalType>& types)
    : stream_(allocator) {
  pending_.Initialize(allocator, types);
}

// The copy fills chunks up after selective filters, and drops the parts of nested values that no row uses.
void BatchWriter::Append(duckdb::DataChunk& chunk) {
  if (pending_.size() + chunk.size() > STANDARD_VECTOR_SIZE) Flush();
  pending_.Append(chunk);
}

std::string BatchWriter::Finish() {
  Flush();
  return std::string(Written(stream_));
}

void BatchWriter::Flush() {
  if (pending_.size() == 0) return;
  duckdb::BinarySerializer serializer(stream_, LatestSerialization());
  serializer.Begin();
  serializer.WriteProperty(kRowsField, "rows", pending_.size());
  serializer.WriteList(kColumnsField, "columns", pending_.ColumnCount(), [&](auto& list, duckdb::idx_t column) {
    list.WriteObject([&](duckdb::Serializer& object) { pending_.data[column].Serialize(object, pending_.size()); });
  });
  serializer.End();
  pending_.Reset();
}

bool BatchReader::Next(duckdb::DataChunk& out) {
  if (rest_.empty()) return false;
  duckdb::MemoryStream stream = StreamOver(rest_);
  duckdb::BinaryDeserializer deserializer(stream);
  deserializer.Begin();
  const auto rows = deserializer.ReadProperty<duckdb::idx_t>(kRowsField, "rows");
  if (rows > out.GetCapacity()) throw duckdb::SerializationException("a batch holds an oversized chunk");
  deserializer.ReadList(kColumnsField, "columns", [&](auto& list, duckdb::idx_t column) {
    list.ReadObject([&](duckdb::Deserializer& object) { out.data[column].Deserialize(object, rows); });
  });
  deserializer.End();
  out.SetCardinality(rows);
  rest_.remove_prefix(stream.GetPosition());
  return true;
}

}  // namespace varve::sql
