#include "sql/split/batch.h"

#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

constexpr duckdb::field_id_t kRowsField = 100;
constexpr duckdb::field_id_t kColumnsField = 101;

void Require(bool sound) {
  if (!sound) throw duckdb::SerializationException("a batch is damaged");
}

// Reads what Vector::Serialize writes for a flat vector. Vector::Deserialize would trust its counts and offsets.
class VectorReader {
 public:
  VectorReader(duckdb::MemoryStream& stream, duckdb::Deserializer& fields) : stream_(stream), fields_(fields) {}

  void ReadAll(duckdb::field_id_t field, auto&& vectors, duckdb::idx_t rows) {
    ReadList(field, vectors.size(), [&](auto& list, duckdb::idx_t i) {
      list.ReadObject([&](duckdb::Deserializer&) { Read(vectors[i], rows); });
    });
  }

 private:
  enum Field : duckdb::field_id_t {
    kHasNulls = 100,
    kValidity = 101,
    kData = 102,
    kChildren = 103,
    kArraySize = 103,
    kArrayChild = 104,
    kListSize = 104,
    kListEntries = 105,
    kListChild = 106,
    kEntryOffset = 100,
    kEntryLength = 101,
  };

  size_t unread() const { return stream_.GetCapacity() - stream_.GetPosition(); }

  void ReadList(duckdb::field_id_t field, duckdb::idx_t count, auto read) {
    duckdb::idx_t seen = 0;
    fields_.ReadList(field, "", [&](duckdb::Deserializer::List& list, duckdb::idx_t i) {
      Require(++seen <= count);
      read(list, i);
    });
    Require(seen == count);
  }

  void Read(const duckdb::unique_ptr<duckdb::Vector>& out, duckdb::idx_t rows) { Read(*out, rows); }

  void Read(duckdb::Vector& out, duckdb::idx_t rows) {
    duckdb::ValidityMask& valid = duckdb::FlatVector::Validity(out);
    const duckdb::idx_t room = std::max<duckdb::idx_t>(rows, STANDARD_VECTOR_SIZE);
    valid.Reset(room);
    if (fields_.ReadProperty<bool>(kHasNulls, "")) {
      valid.Initialize(room);
      fields_.ReadProperty(kValidity, "", duckdb::data_ptr_cast(valid.GetData()),
                           duckdb::ValidityMask::ValidityMaskSize(rows));
    }
    switch (const duckdb::PhysicalType type = out.GetType().InternalType()) {
      case duckdb::PhysicalType::VARCHAR:
        return ReadStrings(out, rows);
      case duckdb::PhysicalType::STRUCT:
        return ReadAll(kChildren, duckdb::StructVector::GetEntries(out), rows);
      case duckdb::PhysicalType::LIST:
        return ReadLists(out, rows);
      case duckdb::PhysicalType::ARRAY: {
        const duckdb::idx_t size = duckdb::ArrayType::GetSize(out.GetType());
        Require(fields_.ReadProperty<uint64_t>(kArraySize, "") == size);
        return ReadChild(kArrayChild, duckdb::ArrayVector::GetEntry(out), rows * size);
      }
      default:
        fields_.ReadProperty(kData, "", out.GetData(), rows * duckdb::GetTypeIdSize(type));
    }
  }

  void ReadChild(duckdb::field_id_t field, duckdb::Vector& child, duckdb::idx_t rows) {
    fields_.ReadObject(field, "", [&](duckdb::Deserializer&) { Read(child, rows); });
  }

  void ReadStrings(duckdb::Vector& out, duckdb::idx_t rows) {
    ReadList(kData, rows, [&](duckdb::Deserializer::List& list, duckdb::idx_t row) {
      const auto length = list.ReadElement<uint32_t>();
      Require(length <= unread());
      const duckdb::string_t text(duckdb::const_char_ptr_cast(stream_.GetData() + stream_.GetPosition()), length);
      duckdb::FlatVector::GetData<duckdb::string_t>(out)[row] = duckdb::StringVector::AddStringOrBlob(out, text);
      stream_.SetPosition(stream_.GetPosition() + length);
    });
  }

  void ReadLists(duckdb::Vector& out, duckdb::idx_t rows) {
    const auto size = fields_.ReadProperty<uint64_t>(kListSize, "");
    Require(size <= unread());
    duckdb::ListVector::Reserve(out, size);
    duckdb::ListVector::SetListSize(out, size);
    ReadList(kListEntries, rows, [&](duckdb::Deserializer::List& list, duckdb::idx_t row) {
      list.ReadObject([&](duckdb::Deserializer& entry) {
        const auto offset = entry.ReadProperty<uint64_t>(kEntryOffset, "");
        const auto length = entry.ReadProperty<uint64_t>(kEntryLength, "");
        Require(offset <= size && length <= size - offset);
        duckdb::ListVector::GetData(out)[row] = {offset, length};
      });
    });
    ReadChild(kListChild, duckdb::ListVector::GetEntry(out), size);
  }

  duckdb::MemoryStream& stream_;
  duckdb::Deserializer& fields_;
};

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
  VectorReader(stream, deserializer).ReadAll(kColumnsField, out.data, rows);
  deserializer.End();
  out.SetCardinality(rows);
  rest_.remove_prefix(stream.GetPosition());
  return true;
}

}  // namespace varve::sql
