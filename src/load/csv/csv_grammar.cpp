#include "load/csv/csv_grammar.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace varve::load {
namespace {

constexpr size_t kNowhere = std::string_view::npos;
constexpr std::string_view kLongestEnding = "\r\r\n";
// Keeps a file whose lines end in CR from being searched far ahead for each of them.
constexpr size_t kLookBytes = 4096;

bool IsLineBreak(char c) { return c == '\n' || c == '\r'; }

// `rest` starts with a line break. The last one of a file ends its record in any case.
bool EndsRecord(std::string_view rest, const CsvDialect& dialect) {
  using enum CsvDialect::Endings;
  const std::string_view ending = LineEnding(rest);
  return dialect.endings == kAny || (ending == "\r") == (dialect.endings == kBareCr) || ending.size() == rest.size();
}

bool StartsField(std::string_view text, size_t at, const CsvDialect& dialect) {
  for (; at > 0; --at) {
    const char c = text[at - 1];
    if (c == dialect.delimiter || IsLineBreak(c)) return true;
    if (c != ' ') return dialect.delimiter == CsvDialect::kNone && kUsualDelimiters.contains(c);
  }
  return true;
}

// `from` is outside quotes.
size_t OpeningQuote(std::string_view text, size_t from, const CsvDialect& dialect) {
  if (dialect.quote == CsvDialect::kNone || dialect.is_single_line) return kNowhere;
  size_t at = text.find(dialect.quote, from);
  while (at != kNowhere && !dialect.is_postgres && !StartsField(text, at, dialect)) {
    at = text.find(dialect.quote, at + 1);
  }
  return at;
}

// An escape character that escapes nothing is itself.
bool Escapes(std::string_view text, size_t at, const CsvDialect& dialect) {
  return text[at] == dialect.escape && at + 1 < text.size() &&
         (text[at + 1] == dialect.quote || text[at + 1] == dialect.escape);
}

size_t ClosingQuote(std::string_view text, size_t opening, const CsvDialect& dialect) {
  for (size_t at = opening + 1; at < text.size(); ++at) {
    if (dialect.escape == dialect.quote) at = text.find(dialect.quote, at);
    if (at == kNowhere) break;
    if (Escapes(text, at, dialect)) {
      ++at;
    } else if (text[at] == dialect.quote) {
      return at;
    }
  }
  return kNowhere;
}

[[noreturn]] void FailQuotes(std::string_view problem) {
  throw Error(sqlstate::kBadFile, "{}; check that quotes are paired, and doubled inside quotes, or {}", problem,
              kSingleLineAdvice);
}

[[noreturn]] void FailTwoReadings(uint64_t line) {
  throw Error(sqlstate::kBadFile,
              "a quote on line {} may open a value of several lines, or be text in a row, such as a ditto mark; use "
              "--multiline (MULTILINE true in COPY) if values span lines, or {}",
              line, kSingleLineAdvice);
}

std::vector<size_t> DelimitersByLine(std::string_view value, char delimiter) {
  std::vector<size_t> counts;
  while (true) {
    const std::string_view line(value.begin(), std::ranges::find_if(value, IsLineBreak));
    counts.push_back(std::ranges::count(line, delimiter));
    if (line.size() == value.size()) return counts;
    value.remove_prefix(line.size() + LineEnding(value.substr(line.size())).size());
  }
}

class Splitter {
 public:
  Splitter(std::span<char> record, const CsvDialect& dialect)
      : record_(record), text_(record.data(), record.size()), dialect_(dialect) {}

  void Split(std::vector<CsvField>& fields, size_t width) {
    const bool has_quotes = text_.contains(dialect_.quote);
    const bool mixes = dialect_.is_postgres && !dialect_.is_single_line;
    needs_every_delimiter_ = has_quotes && dialect_.is_single_line &&
                             std::cmp_equal(std::ranges::count(text_, dialect_.delimiter) + 1, width);
    while (true) {
      fields.push_back(!has_quotes ? TakeBare() : mixes ? TakeMixed() : TakeBareOrQuoted());
      if (at_++ == text_.size()) return;
      if (dialect_.is_spaced && text_.substr(at_).starts_with(' ')) ++at_;
    }
  }

 private:
  bool at_end_of_field() const { return at_ == text_.size() || text_[at_] == dialect_.delimiter; }

  void SkipPadding() {
    while (!at_end_of_field() && text_[at_] == ' ' && dialect_.quote != ' ') ++at_;
  }

  CsvField Bare(std::string_view text) const { return text == dialect_.null ? CsvField() : text; }

  CsvField TakeBare() {
    const std::string_view rest = text_.substr(at_);
    const std::string_view field(rest.begin(), std::ranges::find(rest, dialect_.delimiter));
    at_ += field.size();
    return Bare(field);
  }

  // Moves what the quotes hold to `to`, and returns where that ends.
  size_t TakeQuoted(size_t to) {
    const size_t closing = ClosingQuote(text_, at_, dialect_);
    if (closing == kNowhere) FailQuotes("a quote is not closed");
    const size_t from = std::exchange(at_, closing + 1) + 1;
    if (to == from && !text_.substr(from, closing - from).contains(dialect_.escape)) return closing;
    for (size_t at = from; at < closing; ++at) {
      if (Escapes(text_, at, dialect_)) ++at;
      record_[to++] = text_[at];
    }
    return to;
  }

  // Whether the quote at this place and another stand around a field. Two ditto marks in one row do not.
  bool EnclosesField() const {
    const size_t closing = ClosingQuote(text_, at_, dialect_);
    if (closing == kNowhere || (needs_every_delimiter_ && text_.find(dialect_.delimiter, at_) < closing)) return false;
    return text_.find_first_not_of(' ', closing + 1) >= text_.find(dialect_.delimiter, closing);
  }

  CsvField TakeBareOrQuoted() {
    const size_t start = at_;
    SkipPadding();
    if (at_end_of_field() || text_[at_] != dialect_.quote || (dialect_.is_single_line && !EnclosesField())) {
      at_ = start;
      return TakeBare();
    }
    const size_t begin = at_ + 1;
    const size_t end = TakeQuoted(begin);
    SkipPadding();
    if (!at_end_of_field()) FailQuotes("text follows a closing quote");
    return text_.substr(begin, end - begin);
  }

  CsvField TakeMixed() {
    const bool starts_quoted = text_.substr(at_).starts_with(dialect_.quote);
    const size_t begin = starts_quoted ? at_ + 1 : at_;
    size_t end = starts_quoted ? TakeQuoted(begin) : begin;
    bool is_quoted = starts_quoted;
    while (!at_end_of_field()) {
      if (text_[at_] != dialect_.quote) {
        record_[end++] = text_[at_++];
        continue;
      }
      is_quoted = true;
      const size_t from = std::exchange(end, TakeQuoted(end));
      // No program writes that, and two lines with a sign for inches would become one row.
      if (std::ranges::any_of(text_.substr(from, end - from), IsLineBreak)) {
        FailQuotes("a quote in the middle of a field is not closed on its line");
      }
    }
    const std::string_view field = text_.substr(begin, end - begin);
    return is_quoted ? field : Bare(field);
  }

  const std::span<char> record_;
  const std::string_view text_;
  const CsvDialect& dialect_;
  size_t at_ = 0;
  bool needs_every_delimiter_ = false;
};

}  // namespace

std::string_view FirstRecord(std::string_view text, const CsvDialect& dialect) {
  for (size_t at = 0; at < text.size();) {
    std::string_view line = text.substr(at, kLookBytes);
    line = line.substr(0, line.find('\n'));
    const size_t end = at + std::min(line.size(), line.find('\r'));
    while (at <= end) {
      const size_t opening = OpeningQuote(text.substr(0, end), at, dialect);
      if (opening == kNowhere) break;
      at = std::min(ClosingQuote(text, opening, dialect), text.size()) + 1;
    }
    const bool is_at_break = at <= end && end < text.size() && IsLineBreak(text[end]);
    if (is_at_break && EndsRecord(text.substr(end), dialect)) return text.substr(0, end);
    at = std::max(at, is_at_break ? end + 1 : end);
  }
  return text;
}

bool HasStrayLineBreak(std::string_view record, const CsvDialect& dialect) {
  using enum CsvDialect::Endings;
  if (dialect.endings == kAny || !record.contains(dialect.endings == kLf ? '\r' : '\n')) return false;
  CsvDialect any = dialect;
  any.endings = kAny;
  return FirstRecord(record, any).size() < record.size();
}

std::string_view LineEnding(std::string_view text) {
  for (const std::string_view ending : {std::string_view("\n"), std::string_view("\r\n"), kLongestEnding}) {
    if (text.starts_with(ending)) return ending;
  }
  return text.starts_with('\r') ? "\r" : "";
}

size_t WholeRecordsBytes(std::string_view text, const CsvDialect& dialect) {
  // What follows may still belong to a line ending that starts later.
  const std::string_view sure = text.substr(0, text.size() - std::min(text.size(), kLongestEnding.size()));
  size_t last_break = kNowhere;
  for (size_t at = 0; at < sure.size();) {
    const size_t opening = std::min(OpeningQuote(sure, at, dialect), sure.size());
    for (size_t end = opening; end > at; --end) {
      if (!IsLineBreak(sure[end - 1]) || !EndsRecord(text.substr(end - 1), dialect)) continue;
      last_break = end - 1;
      break;
    }
    at = opening == sure.size() ? opening : std::min(ClosingQuote(text, opening, dialect), text.size()) + 1;
  }
  return last_break == kNowhere ? 0 : last_break + LineEnding(text.substr(last_break)).size();
}

void SplitRecord(std::span<char> record, const CsvDialect& dialect, std::vector<CsvField>& fields, size_t width) {
  fields.clear();
  Splitter(record, dialect).Split(fields, width);
}

void RefuseTwoReadings(std::span<const CsvField> fields, size_t width, char delimiter, uint64_t line) {
  // Where one value opens on the line on which another closes, all four quotes may be text.
  const uint64_t first_line = line;
  bool is_each_line_a_row = true;
  size_t fields_on_line = 0;
  for (size_t i = 0; i < fields.size(); ++i) {
    ++fields_on_line;
    if (!fields[i] || std::ranges::none_of(*fields[i], IsLineBreak)) continue;
    const std::vector<size_t> delimiters = DelimitersByLine(*fields[i], delimiter);
    const auto inside = std::span(delimiters).subspan(1, delimiters.size() - 2);
    const bool ends_are_rows = i + 1 + delimiters.front() == width && delimiters.back() + fields.size() - i == width;
    if (ends_are_rows || std::ranges::contains(inside, width - 1)) FailTwoReadings(line);
    is_each_line_a_row &= inside.empty() && fields_on_line + delimiters.front() == width;
    fields_on_line = delimiters.back() + 1;
    line += delimiters.size() - 1;
  }
  if (line > first_line && is_each_line_a_row && fields_on_line == width) FailTwoReadings(first_line);
}

size_t CountFields(std::string_view record, const CsvDialect& dialect) try {
  std::string copy(record);
  std::vector<CsvField> fields;
  SplitRecord(copy, dialect, fields);
  return fields.size();
} catch (const Error& error) {
  if (error.code() != sqlstate::kBadFile) throw;
  return 0;
}

int FilledFields(std::string_view record, std::string_view delimiters, const CsvDialect& dialect) {
  int filled = 0;
  bool counted = false;
  bool quoted = false;
  for (size_t i = 0; i < record.size() && filled < 2; ++i) {
    const char c = record[i];
    const bool is_doubled_quote = quoted && c == dialect.quote && record.substr(i + 1).starts_with(c);
    if (c == dialect.quote && !is_doubled_quote) {
      quoted = !quoted;
    } else if (!quoted && delimiters.contains(c)) {
      counted = false;
    } else if (quoted || (c != ' ' && c != '\t')) {
      filled += std::exchange(counted, true) ? 0 : 1;
      i += is_doubled_quote ? 1 : 0;
    }
  }
  return filled;
}

}  // namespace varve::load
