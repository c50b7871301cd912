#include "scan/file_schema.h"

#include <duckdb/main/config.hpp>

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/hash.h"

namespace varve::scan {
namespace {

namespace thrift = duckdb_apache::thrift;

constexpr size_t kSchemaCacheBytes = 16 << 20;
constexpr size_t kBytesPerSchemaElement = 1024;
constexpr const char* kHollowPath = "/varve-hollow-file";

// ParquetReader insists on opening a file, although we hand it the footer and every page. This is that file.
class HollowFileSystem : public duckdb::FileSystem {
 public:
  static constexpr const char* kName = "VarveHollowFileSystem";

  std::string GetName() const override { return kName; }
  bool CanHandleFile(const std::string& path) override { return path == kHollowPath; }
  duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path, duckdb::FileOpenFlags flags,
                                                  duckdb::optional_ptr<duckdb::FileOpener>) override {
    return duckdb::make_uniq<Handle>(*this, path, flags);
  }
  void Read(duckdb::FileHandle&, void*, int64_t bytes, duckdb::idx_t) override {
    if (bytes != 0) throw duckdb::IOException("a page of a table file runs past its column chunk");
  }
  int64_t GetFileSize(duckdb::FileHandle&) override { return std::numeric_limits<int64_t>::max(); }
  duckdb::timestamp_t GetLastModifiedTime(duckdb::FileHandle&) override { return duckdb::timestamp_t(0); }
  bool CanSeek() override { return true; }
  bool OnDiskFile(duckdb::FileHandle&) override { return true; }

 private:
  struct Handle : duckdb::FileHandle {
    using FileHandle::FileHandle;
    void Close() override {}
  };
};

size_t CountLeaves(const duckdb::ParquetColumnSchema& schema) {
  size_t leaves = schema.children.empty() ? 1 : 0;
  for (const auto& child : schema.children) leaves += CountLeaves(child);
  return leaves;
}

std::string Encode(const duckdb::vector<duckdb_parquet::SchemaElement>& elements) {
  struct Sink : thrift::transport::TVirtualTransport<Sink> {
    // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): how Thrift dispatches.
    void write(const uint8_t* data, uint32_t size) { bytes.append(reinterpret_cast<const char*>(data), size); }
    std::string bytes;
  };
  const auto sink = std::make_shared<Sink>();
  thrift::protocol::TCompactProtocolT<Sink> protocol(sink);
  for (const auto& element : elements) element.write(&protocol);
  return std::move(sink->bytes);
}

}  // namespace

FileSchema::FileSchema(duckdb::ClientContext& context, const duckdb::vector<duckdb_parquet::SchemaElement>& elements)
    : kind_(HashBytes(Encode(elements))) {
  auto metadata = duckdb::make_uniq<duckdb_parquet::FileMetaData>();
  metadata->schema = elements;
  const duckdb::OpenFileInfo file(kHollowPath);
  auto file_system = duckdb::CachingFileSystem::Get(context);
  const auto handle = file_system.OpenFile(file, duckdb::FileFlags::FILE_FLAGS_READ);
  host_ = std::make_unique<duckdb::ParquetReader>(
      context, file, duckdb::ParquetOptions(),
      duckdb::make_shared_ptr<duckdb::ParquetFileMetadataCache>(std::move(metadata), *handle, nullptr, 0));

  for (size_t i = 0; i < host_->columns.size(); ++i) {
    const duckdb::ParquetColumnSchema& schema = host_->root_schema->children[i];
    const FileColumn column{.schema = &schema, .first_leaf = leaf_count_, .leaf_count = CountLeaves(schema)};
    leaf_count_ += column.leaf_count;
    const duckdb::Value& field_id = host_->columns[i].identifier;
    if (!field_id.IsNull()) columns_.emplace(field_id.GetValue<int32_t>(), column);
  }
}

const FileColumn* FileSchema::Find(catalog::ColumnId id) const {
  const auto found = columns_.find(id);
  return found == columns_.end() ? nullptr : &found->second;
}

FileSchemas::FileSchemas(duckdb::DatabaseInstance& database) : connection_(database), by_encoding_(kSchemaCacheBytes) {
  duckdb::FileSystem& file_system = database.GetFileSystem();
  if (std::ranges::contains(file_system.ListSubSystems(), HollowFileSystem::kName)) return;
  file_system.RegisterSubSystem(duckdb::make_uniq<HollowFileSystem>());
  database.config.AddAllowedPath(kHollowPath);
}

std::shared_ptr<const FileSchema> FileSchemas::Get(const duckdb::vector<duckdb_parquet::SchemaElement>& elements) {
  const std::string encoding = Encode(elements);
  if (auto schema = by_encoding_.Find(encoding)) return schema;
  const std::lock_guard lock(connection_mutex_);
  auto schema = std::make_shared<const FileSchema>(*connection_.context, elements);
  by_encoding_.Insert(encoding, schema, elements.size() * kBytesPerSchemaElement);
  return schema;
}

}  // namespace varve::scan
