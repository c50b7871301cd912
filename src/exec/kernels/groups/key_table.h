#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/kernels/batches/values.h"
#include "exec/kernels/groups/size_notes.h"

namespace varve::exec::kernels {

// Numbers tuples of integers from 0, in the order in which they come. By its keys' bounds so far, a tuple is packed
// into one word. That indexes an array if the words are few, and else a hash table of 8 bytes a slot. Only tuples that
// need over 32 bits are ever compared. A single key of many values needs neither while it ascends.
class KeyTable {
 public:
  explicit KeyTable(size_t keys) : columns_(keys) {}

  // Before the first batch. If that one's bounds then have at most so many words, a tuple within them has its word for
  // its number, which spares a look-up. The others follow those. Then not every number need have come, and there are no
  // new_rows.
  void AllowDirect(uint64_t most_words) { most_direct_words_ = most_words; }
  bool is_direct() const { return layout_ == Layout::kDirect; }

  // NULL is a value like any other.
  const int64_t* Assign(std::span<const Integers> keys, size_t count);
  // The rows of the last batch whose tuples were new.
  std::span<const int64_t> new_rows() const { return {new_rows_.get(), new_count_}; }
  // One key of the tuples `ids`. The bounds need not enclose the values of its NULLs.
  Integers KeyOf(size_t key, const int64_t* ids, size_t count, IntegerRoom& room) const;

  // The more rows it has seen or expects, the larger an array they repay.
  void Expect(uint64_t rows) { rows_seen_ += rows; }
  void TradeSizes(SizeNotes& notes) { expected_ = notes.Trade(size_); }
  uint64_t rows_seen() const { return rows_seen_; }
  size_t size() const { return is_direct() ? words_ + outside_->size() : size_; }
  size_t bytes() const;

 private:
  enum class Layout : uint8_t { kNone, kDirect, kAscending, kArray, kPacked, kCompared };

  struct Column {
    std::vector<int64_t> values;  // By ID, and padded. A NULL is 0.
    std::vector<int64_t> nulls;   // Likewise, if `has_nulls`.
    bool has_nulls = false;
    simd::Bounds seen{INT64_MAX, INT64_MIN};  // The next two have slack.
    int64_t low = 0;
    int64_t high = 0;
    int widenings = 0;
    uint64_t stride = 0;

    void Note(const Integers& key) { seen = {std::min(key.min, seen.min), std::max(key.max, seen.max)}; }
  };
  struct Slot {
    uint32_t tag = 0;     // A packed word, scrambled, or else a hash. Its top bits are the slot's home.
    uint32_t number = 0;  // The ID plus one.
  };

  // Says whether a column's bounds have changed.
  bool Cover(std::span<const Integers> keys);
  void CountWords();
  Layout ChooseLayout() const;
  void Rebuild(Layout layout);
  // Less `first_word_`, they lie below `words_`.
  const int64_t* Pack(std::span<const Integers> keys, size_t count);
  const int64_t* Tags(std::span<const Integers> keys, size_t count);
  void ReserveSlots(size_t tuples);
  void Place(Slot slot);
  bool TryDirect(std::span<const Integers> keys, size_t count);
  const int64_t* AssignDirectly(std::span<const Integers> keys, size_t count);
  void AssignOutside(std::span<const Integers> keys, size_t count);
  Integers DirectKeyOf(size_t key, const int64_t* ids, size_t count, IntegerRoom& room) const;
  // False, having done nothing, unless they go on ascending.
  bool AssignAscending(std::span<const Integers> keys, size_t count);
  void AssignInArray(const int64_t* words, size_t count);
  void AssignInSlots(const int64_t* tags, size_t count, const auto& prefetch, const auto& is_same);
  void AssignByComparing(std::span<const Integers> keys, size_t count);
  void AppendNewRows(std::span<const Integers> keys);

  std::vector<Column> columns_;
  size_t size_ = 0;
  size_t expected_ = 0;  // So many tuples are likely to come.
  uint64_t rows_seen_ = 0;

  Layout layout_ = Layout::kNone;
  uint64_t words_ = 0;  // How many there can be, or UINT64_MAX.
  uint64_t first_word_ = 0;
  std::vector<int32_t> array_;
  std::vector<Slot> slots_;  // Linear probing.
  int home_shift_ = 0;

  uint64_t most_direct_words_ = 0;
  std::unique_ptr<KeyTable> outside_;
  std::vector<IntegerRoom> outside_rooms_;

  size_t new_count_ = 0;
  Buffer ids_, new_rows_, packed_, scratch_, misses_;
};

}  // namespace varve::exec::kernels
