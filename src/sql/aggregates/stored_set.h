#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

// How a summary's cell stores a set of integers. Files have this form, so it may only be extended.
//
// A set begins with three varints: its number of members, the least (in zigzag), and the distance to the greatest.
// *Blocks* follow, each of which goes on from the greatest member so far. A block is a varint of its length and kind,
// and then either words of bits or gaps of 1, 2, 4 or 8 bytes. So a dense set is united a word at a time, and a sparse
// one takes an addition for each member.
namespace varve::sql {

// There is at least one member, and they ascend strictly.
void WriteStoredSet(std::span<const int64_t> members, std::string& out);

// Reads such bytes, which must outlive it. Whatever they are, it gives nothing outside its bounds, or else throws.
class StoredSet {
 public:
  explicit StoredSet(std::string_view bytes);

  uint64_t size() const { return size_; }
  int64_t least() const { return least_; }
  int64_t greatest() const { return static_cast<int64_t>(static_cast<uint64_t>(least_) + span_); }

  // Sets the bit `member - first` for each member. The bitmap must reach from `first` to the greatest.
  void AddToBitmap(int64_t first, uint64_t* words) const;
  // Gives at most kMostListed members at a time, in ascending order.
  static constexpr size_t kMostListed = 512;
  void List(absl::FunctionRef<void(std::span<const int64_t>)> visit) const;

 private:
  void ForEachBlock(const auto& on_words, const auto& on_member) const;

  uint64_t size_ = 0;
  int64_t least_ = 0;
  uint64_t span_ = 0;
  std::string_view blocks_;
};

}  // namespace varve::sql
