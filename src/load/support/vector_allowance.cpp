#include "load/support/vector_allowance.h"

#include <duckdb/storage/buffer_manager.hpp>

namespace varve::load {
namespace {

// The scan's, the arguments of the casts, and the result's.
constexpr size_t kUntouchedChunks = 3;
// The limit has room for those of fewer.
constexpr size_t kFewColumns = 100;

}  // namespace

uint64_t ArrayBytes(const duckdb::LogicalType& type) {
  using enum duckdb::PhysicalType;
  if (type.InternalType() == LIST) return ArrayBytes(duckdb::ListType::GetChildType(type));
  if (type.InternalType() == ARRAY) {
    // On the way, the elements may be text.
    const uint64_t each = ChunkBytes(1) + ArrayBytes(duckdb::ArrayType::GetChildType(type));
    return duckdb::ArrayType::GetSize(type) * each;
  }
  uint64_t bytes = 0;
  if (type.InternalType() == STRUCT) {
    for (const auto& field : duckdb::StructType::GetChildTypes(type)) bytes += ArrayBytes(field.second);
  }
  return bytes;
}

VectorAllowance::VectorAllowance(duckdb::DatabaseInstance& database, size_t threads)
    : buffers_(database.GetBufferManager()), threads_(threads), limit_(buffers_.GetMaxMemory()) {}

void VectorAllowance::Change(int64_t bytes) {
  if (bytes == 0) return;
  const std::lock_guard lock(mutex_);
  limit_ += bytes;
  try {
    buffers_.SetMemoryLimit(limit_);
  } catch (const duckdb::Exception&) {
    return;  // Other loads are using more than that; the next change will lower it.
  }
}

VectorAllowance::Grant::Grant(VectorAllowance& allowance, size_t columns)
    : allowance_(allowance),
      bytes_(static_cast<int64_t>(
          columns <= kFewColumns ? 0 : kUntouchedChunks * allowance.threads_ * ChunkBytes(columns))) {
  allowance_.Change(bytes_);
}

VectorAllowance::Grant::~Grant() { allowance_.Change(-bytes_); }

}  // namespace varve::load
