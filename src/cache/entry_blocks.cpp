#include "cache/entry_blocks.h"

#include <algorithm>
#include <cstring>

#include "base/block_hash.h"
#include "base/error.h"
#include "base/hash.h"
#include "cache/packing.h"

namespace varve::cache {
namespace {

constexpr size_t kWordsPerBlock = 2;
// For what follows a column's codes: padding, and perhaps a small dictionary.
constexpr uint64_t kPortionSlack = 512;

// An empty entry has one too, for its checksum.
size_t BlockCount(uint64_t content_bytes) { return (std::max<uint64_t>(content_bytes, 1) - 1) / kEntryBlockBytes + 1; }

uint64_t Checksum(uint64_t seed, size_t block, std::string_view stored) {
  return MixBits(MixBits(seed + block) ^ HashBlock(stored));
}

[[noreturn]] void ThrowDamaged() { throw Error(sqlstate::kCorrupt, "an entry is damaged, or of another database"); }

}  // namespace

BlockBuffer::BlockBuffer(size_t bytes)
    : owner(std::make_unique_for_overwrite<char[]>(WholeDiskBlocks(bytes) + kDiskBlockBytes)),
      data(owner.get() + (-reinterpret_cast<uintptr_t>(owner.get()) % kDiskBlockBytes)) {}

uint64_t BlockTableBytes(uint64_t content_bytes) {
  return BlockCount(content_bytes) * kWordsPerBlock * sizeof(uint64_t);
}

std::string EncodeBlocks(uint64_t seed, std::string_view content, bool packs) {
  std::string file(BlockTableBytes(content.size()), '\0');
  file.reserve(file.size() + content.size());
  for (size_t block = 0; block < BlockCount(content.size()); ++block) {
    const std::string_view plain = content.substr(block * kEntryBlockBytes, kEntryBlockBytes);
    const size_t start = file.size();
    if (packs) Pack(content, block * kEntryBlockBytes, block * kEntryBlockBytes + plain.size(), file);
    // A block that is as long as its content is not packed.
    if (!packs || file.size() - start >= plain.size()) file.erase(start).append(plain);
    const std::string_view stored = std::string_view(file).substr(start);
    const uint64_t words[kWordsPerBlock] = {file.size(), Checksum(seed, block, stored)};
    std::memcpy(file.data() + block * sizeof words, words, sizeof words);
  }
  return file;
}

bool AreSound(uint64_t seed, const EntryBlocks& blocks) {
  const std::string_view stored = blocks.bytes;
  uint64_t start = BlockTableBytes(blocks.content_bytes);
  if (start > stored.size()) return false;
  for (size_t block = 0; block < BlockCount(blocks.content_bytes); ++block) {
    uint64_t words[kWordsPerBlock];
    std::memcpy(words, stored.data() + block * sizeof words, sizeof words);
    const auto [end, checksum] = words;
    if (end < start || end > stored.size() || Checksum(seed, block, stored.substr(start, end - start)) != checksum)
      return false;
    start = end;
  }
  return start == stored.size();
}

StoredSpan SpanOf(Portion portion, std::string_view head, uint64_t content_bytes, uint64_t stored_bytes) {
  const uint64_t table_bytes = BlockTableBytes(content_bytes);
  const uint64_t start = head.size() - table_bytes;
  const auto place = [&](double share) {
    return start + static_cast<uint64_t>(share * static_cast<double>(content_bytes - start));
  };
  const auto end_of = [&](size_t blocks) {
    uint64_t end = table_bytes;
    if (blocks != 0) std::memcpy(&end, &head[(blocks - 1) * kWordsPerBlock * sizeof end], sizeof end);
    return std::min(end, stored_bytes);
  };
  const uint64_t begin = end_of((std::max(place(portion.from), kPortionSlack) - kPortionSlack) / kEntryBlockBytes);
  return {begin, std::max(begin, end_of(BlockCount(std::min(place(portion.to) + kPortionSlack, content_bytes))))};
}

BlockReader::BlockReader(Fetch fetch, AtHand at_hand, uint64_t seed, uint64_t content_bytes, uint64_t stored_bytes)
    : fetch_(std::move(fetch)), fetched_(std::move(at_hand.read_ahead)), seed_(seed), stored_bytes_(stored_bytes) {
  // Before allocating: the sizes may be damaged too.
  const uint64_t table_bytes = BlockTableBytes(content_bytes);
  if (table_bytes > stored_bytes) ThrowDamaged();
  done_.resize(BlockCount(content_bytes));
  buffer_ = std::make_unique_for_overwrite<char[]>(content_bytes);
  content_ = {{buffer_.get(), content_bytes}, buffer_};
  table_.resize(done_.size() * kWordsPerBlock);
  // Finding a part without the head would take three requests, which cost more than all of a usual entry.
  const std::string_view start = at_hand.head ? at_hand.head->bytes : ReadStored(0, stored_bytes);
  std::memcpy(table_.data(), start.data(), table_bytes);
  if (at_hand.head) start_bytes_ = start.copy(buffer_.get(), content_bytes, table_bytes);
}

std::string BlockReader::Head() const {
  return std::string(reinterpret_cast<const char*>(table_.data()), table_.size() * sizeof(uint64_t))
      .append(content_.bytes.substr(0, start_bytes_));
}

void BlockReader::Read(uint64_t begin, uint64_t end) {
  if (end != 0 && end <= start_bytes_) return;
  if (begin == 0) start_bytes_ = std::min(end, content_.bytes.size());
  size_t first = begin / kEntryBlockBytes;
  const size_t limit = std::min(BlockCount(end), done_.size());
  while (first < limit && done_[first]) ++first;
  if (first >= limit) return;

  const uint64_t offset = StartOf(first);
  const std::string_view stored = ReadStored(offset, StartOf(limit));
  for (size_t block = first; block < limit; ++block) {
    if (StartOf(block) > StartOf(block + 1) || StartOf(block + 1) > offset + stored.size()) ThrowDamaged();
    Decode(block, stored.substr(StartOf(block) - offset, StartOf(block + 1) - StartOf(block)));
  }
}

std::string_view BlockReader::ReadStored(uint64_t begin, uint64_t end) {
  if (begin > end || end > stored_bytes_) ThrowDamaged();
  if (!fetched_ || !fetched_->span().Covers({begin, end})) fetched_ = StoredBytes{fetch_({begin, end}), begin};
  return fetched_->bytes.substr(begin - fetched_->offset, end - begin);
}

void BlockReader::Decode(size_t block, std::string_view stored) {
  if (Checksum(seed_, block, stored) != table_[block * kWordsPerBlock + 1]) ThrowDamaged();
  const uint64_t start = block * kEntryBlockBytes;
  const std::span out(buffer_.get() + start, std::min(kEntryBlockBytes, content_.bytes.size() - start));
  if (stored.size() == out.size()) {
    stored.copy(out.data(), out.size());
  } else if (!Unpack(stored, out)) {
    ThrowDamaged();
  }
  done_[block] = true;
}

uint64_t BlockReader::StartOf(size_t block) const {
  return block == 0 ? BlockTableBytes(content_.bytes.size()) : table_[(block - 1) * kWordsPerBlock];
}

}  // namespace varve::cache
