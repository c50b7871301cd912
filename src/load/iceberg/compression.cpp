#include "load/iceberg/compression.h"

#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "base/error.h"
#include "pgtypes/bytes.h"
#include "snappy.h"

namespace varve::load::iceberg {
namespace {

constexpr size_t kStepBytes = 16 << 10;
constexpr int kGzipWindow = MAX_WBITS + 16;

[[noreturn]] void FailDamaged() { throw Error(sqlstate::kBadFile, "its compressed data is damaged"); }

// Returns where the new room begins.
char* Grow(std::string& plain, size_t more) {
  if (more > kMostMetadataBytes - plain.size()) {
    throw Error(sqlstate::kLimitExceeded, "it unpacks to more than {} MB", kMostMetadataBytes >> 20);
  }
  plain.resize(plain.size() + more);
  return plain.data() + plain.size() - more;
}

std::string Inflate(std::string_view packed, int window) {
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(packed.data())),
                  .avail_in = static_cast<uInt>(packed.size())};
  if (inflateInit2(&stream, window) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> end(&stream, inflateEnd);
  std::string plain;
  for (int status = Z_OK; status != Z_STREAM_END; plain.resize(stream.total_out)) {
    stream.next_out = reinterpret_cast<Bytef*>(Grow(plain, kStepBytes));
    stream.avail_out = kStepBytes;
    status = inflate(&stream, Z_NO_FLUSH);
    if (status != Z_OK && status != Z_STREAM_END) FailDamaged();
  }
  return plain;
}

std::string Unzstd(std::string_view packed) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  ZSTD_inBuffer in{packed.data(), packed.size()};
  std::string plain;
  for (size_t status = 1; status != 0 || in.pos < in.size;) {
    ZSTD_outBuffer out{Grow(plain, kStepBytes), kStepBytes};
    status = ZSTD_decompressStream(context.get(), &out, &in);
    if (ZSTD_isError(status) != 0 || (status != 0 && in.pos == in.size && out.pos < out.size)) FailDamaged();
    plain.resize(plain.size() - out.size + out.pos);
  }
  return plain;
}

// Avro adds the CRC-32 of the plain bytes.
std::string Unsnappy(std::string_view packed) {
  size_t bytes = 0;
  if (packed.size() < sizeof(uint32_t)) FailDamaged();
  const auto checksum = pgtypes::FieldReader(packed.substr(packed.size() - sizeof(uint32_t))).Int<uint32_t>();
  packed.remove_suffix(sizeof(uint32_t));
  std::string plain;
  if (!duckdb_snappy::GetUncompressedLength(packed.data(), packed.size(), &bytes) ||
      !duckdb_snappy::RawUncompress(packed.data(), packed.size(), Grow(plain, bytes)) ||
      crc32_z(0, reinterpret_cast<const Bytef*>(plain.data()), bytes) != checksum) {
    FailDamaged();
  }
  return plain;
}

}  // namespace

std::string Unpack(std::string_view codec, std::string_view packed) {
  if (codec == "null") return std::string(packed);
  if (codec == "deflate") return Inflate(packed, -MAX_WBITS);
  if (codec == "gzip") return Inflate(packed, kGzipWindow);
  if (codec == "zstandard") return Unzstd(packed);
  if (codec == "snappy") return Unsnappy(packed);
  throw Error(sqlstate::kNotSupported, "its codec {:.40?} is not supported", codec);
}

}  // namespace varve::load::iceberg
