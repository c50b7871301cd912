#pragma once

#include <duckdb/storage/arena_allocator.hpp>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace varve::sql {

// The union of pieces of hash sets, of which mostly only the size is wanted. It keeps the pieces as they come, and
// counts them at the end in a table that all groups use in turn. That table never grows, and mostly fits a core's
// cache.
//
// It is an aggregate's state, so it starts as zeros, is moved as bytes, and takes its memory from an arena.
class HashedUnion {
 public:
  using Table = std::vector<uint64_t>;

  // The piece must live as long as the arena.
  void Add(std::string_view piece, duckdb::ArenaAllocator& arena);
  // Gives each piece, the newest first.
  void ForEachPiece(const auto& visit) const {
    for (const Link* link = newest_; link != nullptr; link = link->earlier) visit(link->piece);
  }

  // The pieces have either hashes of integers or strings. See PieceTag::kHashed.
  uint64_t CountIntegers(Table& table) const;
  uint64_t CountStrings(Table& table) const;
  // These give the union as one such piece, which is empty if none has been added.
  std::string UniteIntegers(Table& table) const;
  std::string UniteStrings(Table& table) const;

 private:
  struct Link {
    std::string_view piece;
    const Link* earlier = nullptr;
  };

  // It leaves the address of each distinct value in a slot of the table.
  template <typename Values>
  uint64_t Fill(Table& table) const;
  template <typename Values>
  std::string Unite(Table& table) const;
  bool has_several_pieces() const { return newest_ != nullptr && newest_->earlier != nullptr; }

  const Link* newest_ = nullptr;
  uint64_t values_ = 0;  // With their repeats.
};

}  // namespace varve::sql
