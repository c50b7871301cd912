#include "cache/entry_folder.h"

#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cinttypes>
#include <cstdio>
#include <cstring>

#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"
#include "cache/packing.h"

namespace varve::cache {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFormat = 1;
constexpr uint64_t kBlockBytes = 4096;

// Little-endian. Its size keeps the content as aligned as the buffer.
struct Header {
  uint64_t format;
  uint64_t checksum;
};

// ID-CONTENT_BYTES-STORED_BYTES-NAME, all in hex.
std::string FileName(std::string_view name, EntryFile file) {
  std::string text = fmt::format("{:016x}-{:x}-{:x}-", file.id, file.content_bytes, file.stored_bytes);
  boost::algorithm::hex_lower(name, std::back_inserter(text));
  return text;
}

std::optional<std::pair<std::string, EntryFile>> ParseFileName(const std::string& text) try {
  EntryFile file;
  int name_start = 0;
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the result is checked by writing it out again.
  std::sscanf(text.c_str(), "%" SCNx64 "-%" SCNx64 "-%" SCNx64 "-%n", &file.id, &file.content_bytes, &file.stored_bytes,
              &name_start);
  std::string name = boost::algorithm::unhex(text.substr(name_start));
  if (FileName(name, file) != text) return std::nullopt;
  return std::pair(std::move(name), file);
} catch (const boost::algorithm::hex_decode_error&) {
  return std::nullopt;
}

}  // namespace

uint64_t EntryFile::DiskBytes() const {
  return (sizeof(Header) + stored_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

EntryFolder::EntryFolder(fs::path dir, std::string_view scope) : dir_(std::move(dir)), scope_hash_(HashBytes(scope)) {}

std::vector<std::pair<std::string, EntryFile>> EntryFolder::List() const {
  fs::create_directories(dir_);
  std::vector<std::pair<std::string, EntryFile>> entries;
  for (const fs::directory_entry& found : fs::directory_iterator(dir_)) {
    if (auto entry = ParseFileName(found.path().filename())) entries.push_back(std::move(*entry));
  }
  return entries;
}

// The checksum is taken of a private copy. Mapped bytes could change, or vanish, after they were checked.
Chunk EntryFolder::Read(std::string_view name, EntryFile file) const {
  const File opened(PathOf(name, file), O_RDONLY);
  const size_t size = opened.Size();
  // Before allocating: the file's name may be damaged too.
  if (size < sizeof(Header) || size - sizeof(Header) != file.stored_bytes) {
    throw Error(sqlstate::kCorrupt, "{} has another size than its name says", PathOf(name, file));
  }
  const std::shared_ptr<char[]> buffer = std::make_unique_for_overwrite<char[]>(size);
  opened.ReadAt(0, {buffer.get(), size});
  Header header{};
  std::memcpy(&header, buffer.get(), sizeof header);
  const std::string_view stored(buffer.get() + sizeof header, file.stored_bytes);
  if (header.format == kFormat && header.checksum == Checksum(name, file, stored)) {
    if (file.stored_bytes == file.content_bytes) return {stored, buffer};
    const std::shared_ptr<char[]> content = std::make_unique_for_overwrite<char[]>(file.content_bytes);
    if (Unpack(stored, {content.get(), file.content_bytes})) return {{content.get(), file.content_bytes}, content};
  }
  throw Error(sqlstate::kCorrupt, "{} is damaged, or of another format or database", PathOf(name, file));
}

void EntryFolder::Write(std::string_view name, EntryFile file, std::string_view stored) const {
  const Header header{kFormat, Checksum(name, file, stored)};
  File created(PathOf(name, file), O_WRONLY | O_CREAT | O_EXCL);
  created.Write({reinterpret_cast<const char*>(&header), sizeof header});
  created.Write(stored);
}

void EntryFolder::Remove(std::string_view name, EntryFile file) const noexcept { unlink(PathOf(name, file).c_str()); }

uint64_t EntryFolder::FreeBytes() const {
  fs::create_directories(dir_);
  return fs::space(dir_).available;
}

std::string EntryFolder::PathOf(std::string_view name, EntryFile file) const {
  return dir_.native() + "/" + FileName(name, file);
}

uint64_t EntryFolder::Checksum(std::string_view name, EntryFile file, std::string_view stored) const {
  return MixBits(MixBits(MixBits(scope_hash_ ^ HashBytes(name)) ^ file.content_bytes) ^ HashBytes(stored));
}

}  // namespace varve::cache
