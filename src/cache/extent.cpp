#include "cache/extent.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstring>
#include <ranges>

#include "base/crypto.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/time.h"

namespace varve::cache {
namespace {

namespace fs = std::filesystem;

// Ends the name of each file in this format.
constexpr std::string_view kFormatSuffix = ".3";

struct ListLine {
  uint64_t Checksum(uint64_t seed) const {
    return MixBits(seed ^ HashBytes({reinterpret_cast<const char*>(this), offsetof(ListLine, checksum)}));
  }

  uint64_t content_bytes = 0;
  StoredSpan span;
  uint32_t name_bytes = 0;
  std::array<char, kMaxNameBytes> name{};
  uint64_t checksum = 0;
};
static_assert(std::has_unique_object_representations_v<ListLine>);

// TIME-RANDOM-LIST_OFFSET-, in hex. Every release names its files in this pattern, and so removes those of the others.
std::string FileName(uint64_t list_offset) {
  const uint64_t time = WallNow().time_since_epoch().count();
  return fmt::format("{:016x}-{:x}-{:x}-{}", time, RandomId(), list_offset, kFormatSuffix);
}

// Empty if the file is not the cache's.
std::optional<uint64_t> ListOffsetOf(const std::string& stem) {
  std::array<uint64_t, 3> numbers{};
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the result is checked by writing it out again.
  std::sscanf(stem.c_str(), "%" SCNx64 "-%" SCNx64 "-%" SCNx64, numbers.data(), &numbers[1], &numbers[2]);
  const std::string start = fmt::format("{:016x}-{:x}-{:x}-", numbers[0], numbers[1], numbers[2]);
  const bool ends_in_hex = stem.find_first_not_of("0123456789abcdef", start.size()) == std::string::npos;
  return stem.starts_with(start) && ends_in_hex ? std::optional(numbers[2]) : std::nullopt;
}

// Without their extent, and without those that are released or whose lines are damaged.
std::vector<Extent::Listed> ReadList(const fs::path& path, uint64_t seed, uint64_t list_offset) try {
  const File file(path, O_RDONLY);
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  const uint64_t count = (std::max(file.Size(), list_offset) - list_offset) / sizeof(ListLine);
  std::vector<ListLine> lines(std::min(count, list_offset / kDiskBlockBytes + 1));
  file.ReadAt(list_offset, {reinterpret_cast<char*>(lines.data()), std::span(lines).size_bytes()});
  std::vector<Extent::Listed> entries;
  for (const ListLine& line : lines | std::views::reverse) {
    const auto begin = static_cast<off_t>(line.span.begin);
    if (line.checksum != line.Checksum(seed) || lseek(file.descriptor(), begin, SEEK_DATA) > begin) continue;
    entries.push_back({{line.name.data(), std::min<size_t>(line.name_bytes, kMaxNameBytes)},
                       line.content_bytes,
                       line.span,
                       nullptr,
                       static_cast<uint64_t>(&line - lines.data())});
  }
  return entries;
} catch (const Error&) {
  return {};
}

// For calls whose failure costs only room or time.
void IfItOpens(const fs::path& path, std::invocable<int> auto call) {
  const int file = open(path.c_str(), O_WRONLY | O_CLOEXEC);
  if (file < 0) return;
  call(file);
  close(file);
}

void MakeHole(int file, uint64_t offset, uint64_t bytes) {
  fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset), static_cast<off_t>(bytes));
}

void WriteAt(File& file, uint64_t offset, std::string_view bytes) {
  lseek(file.descriptor(), static_cast<off_t>(offset), SEEK_SET);
  file.Write(bytes);
}

}  // namespace

std::shared_ptr<Extent> Extent::Create(const fs::path& dir, uint64_t room_bytes) {
  auto extent = std::make_shared<Extent>(dir / FileName(room_bytes), room_bytes);
  const File created(extent->path_, O_WRONLY | O_CREAT | O_EXCL);
  return extent;
}

std::vector<Extent::Listed> Extent::ListAll(const fs::path& dir, uint64_t seed) {
  std::vector<fs::path> paths(fs::directory_iterator{dir}, {});
  std::ranges::sort(paths, std::greater());
  std::vector<Listed> all;
  for (const fs::path& path : paths) {
    const std::optional<uint64_t> list_offset = ListOffsetOf(path.stem());
    if (!list_offset) continue;
    std::vector<Listed> entries;
    if (path.extension() == kFormatSuffix) entries = ReadList(path, seed, *list_offset);
    if (entries.empty()) unlink(path.c_str());
    const auto extent = std::make_shared<Extent>(path, *list_offset);
    for (Listed& entry : entries) {
      entry.extent = extent;
      extent->lines_[entry.span.begin] = entry.line;
      extent->next_line_ = std::max(extent->next_line_, entry.line + 1);
    }
    std::ranges::move(entries, std::back_inserter(all));
  }
  return all;
}

Extent::Extent(fs::path path, uint64_t room_bytes)
    : path_(std::move(path)),
      lot_(static_cast<uint32_t>(HashBytes(path_.native())) / 0x1p32),
      room_bytes_(room_bytes) {}

std::optional<StoredSpan> Extent::Reserve(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  const StoredSpan span{used_bytes_, used_bytes_ + bytes};
  if (is_closed_ || span.end > room_bytes_ || (!lines_.empty() && access(path_.c_str(), F_OK) != 0))
    return std::nullopt;
  used_bytes_ = WholeDiskBlocks(span.end);
  lines_[span.begin] = next_line_++;
  return span;
}

void Extent::Write(uint64_t seed, const Listed& entry, std::string_view stored) {
  absl::Cleanup close = [this] { is_closed_ = true; };
  ListLine line{entry.content_bytes, entry.span};
  line.name_bytes = entry.name.copy(line.name.data(), line.name.size());
  line.checksum = line.Checksum(seed);
  std::unique_lock lock(mutex_);
  const uint64_t number = lines_.at(entry.span.begin);
  lock.unlock();
  File file(path_, O_WRONLY);
  WriteAt(file, entry.span.begin, stored);
  WriteAt(file, room_bytes_ + number * sizeof line, {reinterpret_cast<const char*>(&line), sizeof line});
  std::move(close).Cancel();
}

void Extent::StartWriteBack() const noexcept {
  IfItOpens(path_, [](int file) { sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE); });
}

std::shared_ptr<const File> Extent::OpenDirect() {
  const std::lock_guard lock(mutex_);
  if (std::shared_ptr<const File> open = direct_.lock()) return open;
  auto file = std::make_shared<const File>(path_, O_RDONLY);
  if (fcntl(file->descriptor(), F_SETFL, O_DIRECT) != 0) return nullptr;
  direct_ = file;
  return file;
}

bool Extent::HasName(const File& file) {
  struct stat status{};
  return fstat(file.descriptor(), &status) == 0 && status.st_nlink > 0;
}

std::shared_ptr<const File> Extent::OpenBuffered() {
  const std::lock_guard lock(mutex_);
  if (std::shared_ptr<const File> open = buffered_.lock(); open && HasName(*open)) return open;
  auto file = std::make_shared<const File>(path_, O_RDONLY);
  posix_fadvise(file->descriptor(), 0, 0, POSIX_FADV_RANDOM);  // Or the system would read on.
  buffered_ = file;
  return file;
}

Chunk Extent::Read(StoredSpan span, bool is_direct) {
  std::shared_ptr<const File> file = is_direct ? OpenDirect() : nullptr;
  if (!file) file = OpenBuffered();
  const uint64_t skipped = span.begin % kDiskBlockBytes;
  const uint64_t wanted = skipped + span.size();
  const BlockBuffer buffer(wanted);
  for (uint64_t done = 0; done < wanted;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(file->descriptor(), buffer.data + done, WholeDiskBlocks(wanted) - done,
                                 static_cast<off_t>(span.begin - skipped + done)));
    if (count <= 0) throw Error(sqlstate::kIoError, "cannot read {} up to byte {}", path_.string(), span.end);
    done += count;
  }
  return {{buffer.data + skipped, span.size()}, buffer.owner};
}

void Extent::Advise(StoredSpan span, int advice) {
  // The system may cut a larger request for read-ahead short.
  constexpr uint64_t kMostAtOnce = 128 << 10;
  const std::shared_ptr<const File> file = OpenBuffered();
  for (uint64_t begin = span.begin, end = WholeDiskBlocks(span.end); begin < end; begin += kMostAtOnce) {
    posix_fadvise(file->descriptor(), static_cast<off_t>(begin), static_cast<off_t>(std::min(kMostAtOnce, end - begin)),
                  advice);
  }
}

void Extent::Release(StoredSpan span) noexcept {
  std::unique_lock lock(mutex_);
  const auto own = lines_.find(span.begin);
  if (own == lines_.end()) return;  // A damaged list may name it twice.
  const uint64_t at = own->second * sizeof(ListLine);
  const auto next = lines_.erase(own);
  const uint64_t free_from = (next == lines_.begin() ? 0 : std::prev(next)->second + 1) * sizeof(ListLine);
  const uint64_t free_to = (next == lines_.end() ? next_line_ : next->second) * sizeof(ListLine);
  const bool is_last = lines_.empty();
  if (is_last) is_closed_ = true;
  lock.unlock();
  if (is_last) {
    unlink(path_.c_str());
    return;
  }
  IfItOpens(path_, [&](int file) {
    MakeHole(file, span.begin, WholeDiskBlocks(span.size()));
    // The blocks of its line go too, unless they have another's.
    const uint64_t begin = std::max(WholeDiskBlocks(free_from), at - at % kDiskBlockBytes);
    const uint64_t end = std::min(free_to - free_to % kDiskBlockBytes, WholeDiskBlocks(at + sizeof(ListLine)));
    if (begin < end) MakeHole(file, room_bytes_ + begin, end - begin);
  });
}

}  // namespace varve::cache
