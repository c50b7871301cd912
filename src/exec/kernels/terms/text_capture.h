#pragma once

#include <duckdb/planner/expression.hpp>

#include <bitset>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// The group that a simple regular expression captures in a column, such as a URL's host by
// `^https?://(?:www\.)?([^/]+)/.*$`. It only tries the match in which each piece takes all that it can. If that
// succeeds, it is also the one that RE2 and PostgreSQL prefer.
class TextCapture {
 public:
  // For regexp_replace by `\1`, and the functions that give the first group.
  static std::optional<TextCapture> For(const duckdb::Expression& expression);

  sql::kernels::Slot slot() const { return slot_; }
  // Nothing if the real function must decide.
  std::optional<std::string_view> Of(std::string_view text) const;

 private:
  struct Piece {
    // Gives how many bytes at the front of `text` are in the class.
    size_t RunAt(std::string_view text) const;

    std::string literal;  // If it is empty, the piece is a run of the class.
    std::bitset<256> members;
    std::optional<char> only_other;  // The one byte that is not a member.
    bool is_dot = false;
    bool is_optional = false;
    bool is_captured = false;
  };

  // These take what they have read off `pattern`, and give false or nothing for any syntax that they do not know.
  bool TakePiece(std::string_view& pattern);
  static std::optional<Piece> TakeRun(std::string_view& pattern);

  sql::kernels::Slot slot_;
  std::vector<Piece> pieces_;
  bool reaches_end_ = false;
};

}  // namespace varve::exec::kernels
