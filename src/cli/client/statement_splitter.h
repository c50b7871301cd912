#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace varve::cli {

// Finds where statements end in SQL that arrives line by line: at a semicolon outside quotes and comments.
class StatementSplitter {
 public:
  void AddLine(std::string_view line) { text_.append(line) += '\n'; }
  std::optional<std::string> TakeStatement();
  // What follows the last semicolon.
  const std::string& rest() const { return text_; }

 private:
  size_t TokenLength() const;

  std::string text_;
  size_t scanned_ = 0;  // Never inside a token.
};

}  // namespace varve::cli
