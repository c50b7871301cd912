#include "cache/entry_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <cinttypes>
#include <cstdio>

#include "base/error.h"
#include "base/files.h"
#include "base/hash.h"

namespace varve::cache {
namespace {

namespace fs = std::filesystem;

// Ends the name of each file in this format.
constexpr std::string_view kFormatSuffix = ".2";
// The system may cut a larger request for read-ahead short.
constexpr uint64_t kMostAskedAtOnce = 128 << 10;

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

EntryFolder::EntryFolder(fs::path dir, std::string_view scope) : dir_(std::move(dir)), scope_hash_(HashBytes(scope)) {}

std::vector<std::pair<std::string, EntryFile>> EntryFolder::List() const {
  fs::create_directories(dir_);
  std::vector<std::pair<std::string, EntryFile>> entries;
  for (const fs::directory_entry& found : fs::directory_iterator(dir_)) {
    auto entry = ParseFileName(found.path().stem());
    if (entry && found.path().extension() == kFormatSuffix) {
      entries.push_back(std::move(*entry));
    } else if (entry) {
      unlink(found.path().c_str());
    }
  }
  return entries;
}

File EntryFolder::OpenPastPageCache(std::string_view name, EntryFile file) const {
  return {PathOf(name, file), O_RDONLY | O_DIRECT};
}

BlockReader EntryFolder::Open(std::string_view name, EntryFile file, const BlockReader::AtHand& at_hand) const {
  const auto open = [=, this] {
    File opened(PathOf(name, file), O_RDONLY);
    posix_fadvise(opened.descriptor(), 0, 0, POSIX_FADV_RANDOM);  // Or the system would read on past a part.
    return opened;
  };
  return {open, at_hand, SeedOf(name, file.content_bytes), file.content_bytes, file.stored_bytes};
}

void EntryFolder::ReadAhead(std::string_view name, EntryFile file, Portion portion) const {
  const File opened(PathOf(name, file), O_RDONLY);
  const auto ask = [&](uint64_t begin, uint64_t end) {
    for (end = std::min(end, file.stored_bytes); begin < end; begin += kMostAskedAtOnce) {
      posix_fadvise(opened.descriptor(), static_cast<off_t>(begin),
                    static_cast<off_t>(std::min(kMostAskedAtOnce, end - begin)), POSIX_FADV_WILLNEED);
    }
  };
  const auto offset_of = [&](double share) {
    return static_cast<uint64_t>(share * static_cast<double>(file.stored_bytes));
  };
  const uint64_t begin = std::max(offset_of(portion.from), kEntryBlockBytes) - kEntryBlockBytes;
  if (begin != 0) ask(0, BlockTableBytes(file.content_bytes) + kEntryBlockBytes);
  ask(begin, offset_of(portion.to) + kEntryBlockBytes);
}

void EntryFolder::DropFromPageCache(std::string_view name, EntryFile file) const {
  posix_fadvise(File(PathOf(name, file), O_RDONLY).descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

std::string EntryFolder::Encode(std::string_view name, std::string_view content, bool packs) const {
  return EncodeBlocks(SeedOf(name, content.size()), content, packs);
}

void EntryFolder::Write(std::string_view name, EntryFile file, std::string_view stored) const {
  File(PathOf(name, file), O_WRONLY | O_CREAT | O_EXCL).Write(stored);
}

void EntryFolder::Remove(std::string_view name, EntryFile file) const noexcept { unlink(PathOf(name, file).c_str()); }

uint64_t EntryFolder::FreeBytes() const {
  fs::create_directories(dir_);
  return fs::space(dir_).available;
}

std::string EntryFolder::PathOf(std::string_view name, EntryFile file) const {
  return dir_.native() + "/" + FileName(name, file).append(kFormatSuffix);
}

uint64_t EntryFolder::SeedOf(std::string_view name, uint64_t content_bytes) const {
  return MixBits(MixBits(scope_hash_ ^ HashBytes(name)) ^ content_bytes);
}

}  // namespace varve::cache
