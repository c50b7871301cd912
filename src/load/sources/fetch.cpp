#include "load/sources/fetch.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <memory>

#include "base/hash.h"
#include "load/sources/folders.h"
#include "load/support/ordered_tasks.h"

namespace varve::load {
namespace {

using store::ObjectInfo;

constexpr uint64_t kRangeBytes = 4 << 20;
constexpr size_t kDigestBlockBytes = size_t{1} << 20;

// Block by block, so that it does not depend on how the client cut its messages.
class Fingerprinter {
 public:
  explicit Fingerprinter(uint64_t bytes) : text_(fmt::format("{}:", bytes)) {}

  // Whole blocks, except at the end.
  void Write(std::string_view bytes) {
    for (size_t at = 0; at < bytes.size(); at += kDigestBlockBytes) {
      text_ += fmt::format("{:x} ", HashBytes(bytes.substr(at, kDigestBlockBytes)));
    }
  }

  std::string Finish(const std::string& name) {
    for (const auto& [column, value] : PartitionValues(name)) {
      text_ += fmt::format("{:?}={} ", column, value ? fmt::format("{:?}", *value) : "");
    }
    return std::move(text_);
  }

 private:
  std::string text_;
};
static_assert(kRangeBytes % kDigestBlockBytes == 0);

// Writes each object to the output that `open` points to.
template <typename Open>
std::optional<size_t> ReadInto(store::ObjectStore& bucket, std::span<const ObjectInfo> objects, const Open& open,
                               uint64_t bytes_in_flight, const Cancellation& cancel) {
  struct Range {
    size_t object = 0;
    std::invoke_result_t<Open, const ObjectInfo&> file;
    std::optional<std::string> bytes;
  };
  const size_t most = bytes_in_flight / kRangeBytes;
  ThreadPool threads = ThreadPool::ForTransfers(most);
  OrderedTasks<Range> ranges(threads, most, bytes_in_flight);
  std::optional<size_t> changed;
  const auto write_oldest = [&] {
    cancel.ThrowIfCanceled();
    const Range range = ranges.TakeOldest();
    if (range.bytes) {
      range.file->Write(*range.bytes);
    } else {
      changed = range.object;
    }
  };
  for (size_t i = 0; i < objects.size(); ++i) {
    const auto file = open(objects[i]);
    for (uint64_t offset = 0; offset < objects[i].bytes; offset += kRangeBytes) {
      const store::ByteRange range{offset, std::min(kRangeBytes, objects[i].bytes - offset)};
      while (ranges.full()) write_oldest();
      if (changed) return changed;
      ranges.Submit(range.length,
                    [&, i, file, range] { return Range{i, file, bucket.GetListedRange(objects[i], range)}; });
    }
  }
  while (!ranges.empty()) write_oldest();
  return changed;
}

}  // namespace

std::optional<size_t> Download(store::ObjectStore& bucket, std::span<const ObjectInfo> objects,
                               const std::function<File(const ObjectInfo&)>& add_file, uint64_t bytes_in_flight,
                               const Cancellation& cancel) {
  const auto open = [&](const ObjectInfo& object) { return std::make_shared<File>(add_file(object)); };
  return ReadInto(bucket, objects, open, bytes_in_flight, cancel);
}

std::string Fingerprint(const InputFile& input) {
  const File file(input.path, O_RDONLY);
  Fingerprinter fingerprint(file.Size());
  std::string block;
  for (uint64_t offset = 0, size = file.Size(); offset < size; offset += block.size()) {
    block.resize(std::min<uint64_t>(kDigestBlockBytes, size - offset));
    file.ReadAt(offset, block);
    fingerprint.Write(block);
  }
  return fingerprint.Finish(input.name);
}

std::expected<std::vector<std::string>, size_t> Fingerprints(
    store::ObjectStore& bucket, std::span<const ObjectInfo> objects,
    const std::function<std::string(const ObjectInfo&)>& name_of, uint64_t bytes_in_flight,
    const Cancellation& cancel) {
  std::deque<Fingerprinter> begun;
  const auto open = [&](const ObjectInfo& object) { return &begun.emplace_back(object.bytes); };
  if (const auto changed = ReadInto(bucket, objects, open, bytes_in_flight, cancel)) return std::unexpected(*changed);
  std::vector<std::string> fingerprints;
  fingerprints.reserve(objects.size());
  for (size_t i = 0; i < objects.size(); ++i) fingerprints.push_back(begun[i].Finish(name_of(objects[i])));
  return fingerprints;
}

}  // namespace varve::load
