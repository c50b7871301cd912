#include "load/sources/gunzip.h"

#include <zlib.h>

#include <algorithm>
#include <memory>
#include <new>
#include <string>

#include "base/files.h"

namespace varve::load {
namespace {

constexpr size_t kBufferBytes = 256 << 10;
constexpr std::string_view kMagic = "\x1F\x8B";
constexpr int kGzipOnly = MAX_WBITS + 16;

}  // namespace

bool IsGzipped(const std::filesystem::path& file) {
  const File input(file, O_RDONLY);
  std::string start(std::min<uint64_t>(kMagic.size(), input.Size()), '\0');
  input.ReadAt(0, start);
  return start == kMagic;
}

// Not gzread, for which whatever follows a member and does not look like one is the end.
void Gunzip(const std::filesystem::path& from, const std::filesystem::path& to, const Cancellation& cancel) {
  z_stream stream{};
  if (inflateInit2(&stream, kGzipOnly) != Z_OK) throw std::bad_alloc();
  const std::unique_ptr<z_stream, int (*)(z_stream*)> ender(&stream, inflateEnd);
  const File input(from, O_RDONLY);
  File output = File::Scratch(to);
  std::string packed;
  std::string plain(kBufferBytes, '\0');
  for (uint64_t offset = 0, size = input.Size();;) {
    cancel.ThrowIfCanceled();
    if (stream.avail_in == 0) {
      packed.resize(std::min<uint64_t>(kBufferBytes, size - offset));
      input.ReadAt(offset, packed);
      offset += packed.size();
      stream.next_in = reinterpret_cast<Bytef*>(packed.data());
      stream.avail_in = packed.size();
    }
    stream.next_out = reinterpret_cast<Bytef*>(plain.data());
    stream.avail_out = plain.size();
    const int status = inflate(&stream, Z_NO_FLUSH);
    if (status == Z_MEM_ERROR) throw std::bad_alloc();
    if (status != Z_OK && status != Z_STREAM_END) {
      throw Error(sqlstate::kBadFile, "its gzip data is damaged or cut short, or other bytes follow it");
    }
    output.Write({plain.data(), plain.size() - stream.avail_out});
    if (status != Z_STREAM_END) continue;
    if (stream.avail_in == 0 && offset == size) return;
    inflateReset(&stream);
  }
}

}  // namespace varve::load
