#include "exec/shuffle/store.h"

#include <algorithm>
#include <optional>
#include <random>

#include "base/files.h"
#include "base/hash.h"
#include "exec/shuffle/slice.h"

namespace varve::exec {
namespace {

// A reply takes no further slice past this.
constexpr size_t kReplyBytes = 1 << 20;
// So that the link can add its own bytes without a copy.
constexpr size_t kReplySlack = 64;
// On disk, each has a checksum.
constexpr size_t kPageBytes = 4096;

uint32_t Checksum(std::string_view page) { return static_cast<uint32_t>(HashBytes(page)); }

// The values of a stream in a range of buckets.
struct Cut {
  const pb::SegmentLayout::Stream* stream;
  uint64_t first;
  uint64_t count;
};

struct Slice {
  uint32_t rows = 0;
  size_t bytes = 0;
  std::vector<Cut> cuts;
};

std::vector<Cut> CutsOf(const pb::SegmentLayout& layout, const pb::SliceRequest& request) {
  std::vector<Cut> cuts;
  cuts.reserve(layout.streams_size());
  for (const uint32_t column : request.columns()) {
    for (const pb::SegmentLayout::Stream& stream : layout.streams()) {
      if (stream.column() != column) continue;
      const auto& starts = layout.indexes(static_cast<int>(stream.index())).starts();
      const uint64_t first = starts[static_cast<int>(request.first_bucket())];
      const uint64_t end = starts[static_cast<int>(request.end_bucket())];
      cuts.push_back({&stream, first * stream.stride(), (end - first) * stream.stride()});
    }
  }
  return cuts;
}

}  // namespace

class ShuffleStore::Segment {
 public:
  Segment(ShuffleStore& store, uint64_t query, pb::SegmentLayout layout, std::string data, bool is_spare)
      : store_(store),
        query_(query),
        layout_(std::move(layout)),
        size_(data.size()),
        charge_(size_ + layout_.SpaceUsedLong()),
        data_(std::move(data)),
        room_(store.Reserve(query, charge_, is_spare)) {}
  Segment(const Segment&) = delete;

  ~Segment() {
    std::error_code ignored;
    if (!path_.empty()) std::filesystem::remove(path_, ignored);
    store_.Return(query_, charge_, room_);
  }

  void Spill(std::filesystem::path path) {
    path_ = std::move(path);
    const std::string data = std::move(data_);
    for (size_t start = 0; start < size_; start += kPageBytes) {
      checksums_.push_back(Checksum(std::string_view(data).substr(start, kPageBytes)));
    }
    std::filesystem::create_directories(path_.parent_path());  // A node's folder may be emptied at any time.
    File(path_, O_WRONLY | O_CREAT | O_TRUNC).Write(data);
  }

  Slice SliceFor(const pb::SliceRequest& request) const {
    const auto& rows = layout_.indexes(0).starts();
    if (request.first_bucket() > request.end_bucket() || std::cmp_greater_equal(request.end_bucket(), rows.size())) {
      throw Error(sqlstate::kProtocolViolation, "a shuffle has no such buckets");
    }
    Slice slice{rows[static_cast<int>(request.end_bucket())] - rows[static_cast<int>(request.first_bucket())]};
    if (slice.rows == 0) return slice;
    slice.cuts = CutsOf(layout_, request);
    slice.bytes = sizeof(SliceHeader);
    for (const Cut& cut : slice.cuts) {
      slice.bytes += sizeof(StreamHeader) + cut.count * cut.stream->width();
      if (in_memory()) __builtin_prefetch(data_.data() + cut.stream->offset() + cut.first * cut.stream->width());
    }
    return slice;
  }

  void AppendSlice(const Slice& slice, std::string& reply) const {
    AppendHeader(reply, SliceHeader{slice.rows, static_cast<uint32_t>(slice.cuts.size())});
    std::optional<File> file;
    for (const auto& [stream, first, values] : slice.cuts) {
      AppendHeader(reply, StreamHeader{stream->base(), stream->width(), static_cast<uint32_t>(values)});
      Append(stream->offset() + first * stream->width(), values * stream->width(), file, reply);
    }
  }

  void CopyTo(pb::SegmentCopy& copy) const {
    *copy.mutable_layout() = layout_;
    std::optional<File> file;
    Append(0, size_, file, *copy.mutable_data());
  }

  size_t size() const { return size_; }
  bool in_memory() const { return room_ == Room::kMemory; }

 private:
  void Append(size_t offset, size_t length, std::optional<File>& file, std::string& out) const {
    if (length == 0) return;
    if (in_memory()) {
      out.append(data_, offset, length);
      return;
    }
    const size_t start = offset / kPageBytes * kPageBytes;
    const size_t size = std::min((offset + length + kPageBytes - 1) / kPageBytes * kPageBytes, size_) - start;
    const auto buffer = std::make_unique_for_overwrite<char[]>(size);
    const std::string_view pages(buffer.get(), size);
    try {
      if (!file) file.emplace(path_, O_RDONLY);
      file->ReadAt(start, {buffer.get(), size});
    } catch (const Error& error) {
      throw Error(sqlstate::kUnavailable, "shuffled rows are lost: {}", error.what());
    }
    for (size_t page = 0; page < size; page += kPageBytes) {
      if (Checksum(pages.substr(page, kPageBytes)) == checksums_[(start + page) / kPageBytes]) continue;
      throw Error(sqlstate::kUnavailable, "shuffled rows in {} are damaged", path_.string());
    }
    out.append(pages.substr(offset - start, length));
  }

  ShuffleStore& store_;
  const uint64_t query_;
  const pb::SegmentLayout layout_;
  const size_t size_;
  const size_t charge_;
  std::string data_;
  const Room room_;
  std::filesystem::path path_;
  std::vector<uint32_t> checksums_;
};

ShuffleStore::ShuffleStore(ShuffleStoreOptions options) : options_(std::move(options)) {
  std::random_device random;
  last_id_ = (uint64_t{random()} << 31) ^ random();
  MeasureDisk();
}

void ShuffleStore::MeasureDisk() {
  if (options_.disk_bytes) return;
  std::error_code failure;
  std::filesystem::create_directories(options_.dir, failure);
  const uint64_t free = std::filesystem::space(options_.dir, failure).available;
  if (!failure) disk_room_ = std::max(disk_room_, (free + disk_bytes_ + spare_bytes_) / 2);
}

std::shared_ptr<const ShuffleStore::Segment> ShuffleStore::Add(uint64_t query, pb::SegmentLayout layout,
                                                               std::string data, bool is_spare) {
  const auto segment = std::make_shared<Segment>(*this, query, std::move(layout), std::move(data), is_spare);
  if (!segment->in_memory()) segment->Spill(options_.dir / fmt::format("shuffle-{:x}", NewId()));
  return segment;
}

ShuffleStore::Room ShuffleStore::Reserve(uint64_t query, uint64_t bytes, bool is_spare) {
  const std::lock_guard lock(mutex_);
  if (is_spare) {
    if (spare_bytes_ + bytes > disk_room_ / 2) throw Error("53100", "there is no room for more spares");
    spare_bytes_ += bytes;
    return Room::kSpares;
  }
  const uint64_t free = options_.memory_bytes - memory_bytes_;
  const uint64_t held = memory_of_query_.contains(query) ? memory_of_query_.at(query) : 0;
  // A query takes at most three quarters of what the others leave, so that a small one still finds room.
  if (bytes <= free && held + bytes <= 3 * (free - bytes)) {
    memory_bytes_ += bytes;
    memory_of_query_[query] += bytes;
    return Room::kMemory;
  }
  if (bytes > disk_room_ - disk_bytes_) MeasureDisk();
  if (bytes > disk_room_ - disk_bytes_) {
    throw Error("53100", "shuffled rows need more than the {} MB of disk that a worker has for them", disk_room_ >> 20);
  }
  disk_bytes_ += bytes;
  return Room::kDisk;
}

void ShuffleStore::Return(uint64_t query, uint64_t bytes, Room room) {
  const std::lock_guard lock(mutex_);
  (room == Room::kMemory ? memory_bytes_ : room == Room::kDisk ? disk_bytes_ : spare_bytes_) -= bytes;
  if (room != Room::kMemory) return;
  memory_of_query_.at(query) -= bytes;
  if (memory_of_query_.at(query) == 0) memory_of_query_.erase(query);
}

pb::KeptOutput ShuffleStore::Publish(Output output) {
  pb::KeptOutput kept;
  if (output.empty()) return kept;
  for (const auto& segment : output) {
    kept.set_stored_bytes(kept.stored_bytes() + segment->size());
    if (!segment->in_memory()) kept.set_spilled_bytes(kept.spilled_bytes() + segment->size());
  }
  kept.set_id(NewId());
  const std::lock_guard lock(mutex_);
  outputs_[kept.id()] = std::move(output);
  return kept;
}

ShuffleStore::Output ShuffleStore::Take(OutputId id) {
  const std::lock_guard lock(mutex_);
  const auto entry = outputs_.extract(id);
  return entry ? std::move(entry.mapped()) : Output();
}

bool ShuffleStore::Has(OutputId id) const {
  const std::lock_guard lock(mutex_);
  return outputs_.contains(id);
}

std::string ShuffleStore::Read(const pb::SliceRequest& request) const {
  ReplyHeader next{.next_segment = request.first_segment()};
  std::vector<std::pair<std::shared_ptr<const Segment>, Slice>> slices;
  size_t bytes = sizeof next;
  while (std::cmp_less(next.outputs_done, request.outputs_size()) && bytes < kReplyBytes) {
    Output output = Find(request.outputs(static_cast<int>(next.outputs_done)));
    for (; next.next_segment < output.size() && bytes < kReplyBytes; ++next.next_segment) {
      Slice slice = output[next.next_segment]->SliceFor(request);
      bytes += slice.bytes;
      if (slice.rows != 0) slices.emplace_back(std::move(output[next.next_segment]), std::move(slice));
    }
    if (next.next_segment >= output.size()) next = {.outputs_done = next.outputs_done + 1};
  }
  std::string reply;
  reply.reserve(bytes + kReplySlack);
  AppendHeader(reply, next);
  for (const auto& [segment, slice] : slices) segment->AppendSlice(slice, reply);
  return reply;
}

pb::SegmentCopy ShuffleStore::Copy(const pb::SegmentRequest& request) const {
  const Output output = Find(request.output());
  pb::SegmentCopy copy;
  output.at(request.segment())->CopyTo(copy);
  copy.set_is_last(request.segment() + 1 == output.size());
  return copy;
}

std::string ShuffleStore::DataOf(const Segment& segment) {
  pb::SegmentCopy copy;
  segment.CopyTo(copy);
  return std::move(*copy.mutable_data());
}

uint64_t ShuffleStore::memory_bytes() const {
  const std::lock_guard lock(mutex_);
  return memory_bytes_;
}

uint64_t ShuffleStore::disk_bytes() const {
  const std::lock_guard lock(mutex_);
  return disk_bytes_ + spare_bytes_;
}

ShuffleStore::Output ShuffleStore::Find(OutputId id) const {
  const std::lock_guard lock(mutex_);
  const auto found = outputs_.find(id);
  if (found == outputs_.end()) throw Error(sqlstate::kUnavailable, "shuffled rows are no longer on their worker");
  return found->second;
}

ShuffleStore::OutputId ShuffleStore::NewId() {
  const std::lock_guard lock(mutex_);
  return ++last_id_;
}

}  // namespace varve::exec
