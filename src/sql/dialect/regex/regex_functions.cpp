// The functions that find, replace and split by regular expressions, and substring, which may take one.

#include <duckdb/common/stop_point.hpp>

#include "sql/dialect/by_row.h"
#include "sql/dialect/regex/compiled_regex.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

bool StartsCharacter(char byte) { return (byte & 0xC0) != 0x80; }

int64_t AtLeast(int64_t least, int64_t given, std::string_view parameter) {
  if (given < least) throw Error(sqlstate::kInvalidParameter, "{} must be at least {}", parameter, least);
  return given;
}

// Goes through the matches in one text after another, and compiles a pattern only when it changes.
class Matcher {
 public:
  // `start` counts characters from 1.
  void Begin(std::string_view text, std::string_view pattern, std::string_view flags, int64_t start = 1) {
    if (!compiled_ || pattern != pattern_ || flags != flags_) Compile(pattern, flags);
    if (has_word_boundary_) RequireAsciiLetters(text);
    text_ = text;
    next_ = 0;
    for (int64_t i = AtLeast(1, start, "start"); i > 1 && next_ <= text_.size(); --i) SkipCharacter();
  }

  bool Next() {
    duckdb::StopPoint();
    if (next_ > text_.size() || !compiled_->Find(text_, next_, groups_)) return false;
    next_ = EndOf(0);
    if (groups_[0].empty()) SkipCharacter();
    return true;
  }
  bool Advance(int64_t matches) {
    for (int64_t i = AtLeast(1, matches, "n"); i > 0; --i) {
      if (!Next()) return false;
    }
    return true;
  }

  bool is_global() const { return is_global_; }
  size_t group_count() const { return groups_.size() - 1; }
  // Group 0 is the whole match.
  bool Has(size_t group) const { return group < groups_.size() && groups_[group].data() != nullptr; }
  size_t StartOf(size_t group) const { return groups_[group].data() - text_.data(); }
  size_t EndOf(size_t group) const { return StartOf(group) + groups_[group].size(); }
  std::string_view TextOf(size_t group) const {
    return Has(group) ? text_.substr(StartOf(group), groups_[group].size()) : "";
  }
  Value ValueOf(size_t group) const {
    return Has(group) ? Value(std::string(TextOf(group))) : Value(LogicalType::VARCHAR);
  }

 private:
  void Compile(std::string_view pattern, std::string_view flags) {
    const Regex regex = TranslateRegex(pattern, flags);
    compiled_ = std::make_shared<const CompiledRegex>(regex);
    pattern_ = pattern;
    flags_ = flags;
    is_global_ = regex.is_global;
    has_word_boundary_ = HasWordBoundary(regex.pattern);
    groups_.resize(compiled_->group_count() + 1);
  }

  void SkipCharacter() {
    do ++next_;
    while (next_ < text_.size() && !StartsCharacter(text_[next_]));
  }

  std::string pattern_;
  std::string flags_;
  std::shared_ptr<const CompiledRegex> compiled_;
  bool is_global_ = false;
  bool has_word_boundary_ = false;
  std::string_view text_;
  size_t next_ = 0;
  std::vector<std::string_view> groups_;
};

// Of a pattern without groups, the whole match.
Value GroupsOf(const Matcher& match) {
  duckdb::vector<Value> groups;
  for (size_t i = std::min(1UZ, match.group_count()); i <= match.group_count(); ++i) groups.push_back(match.ValueOf(i));
  return Value::LIST(LogicalType::VARCHAR, std::move(groups));
}

// (text, pattern [, flags]), as are the next three.
Value Match(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(2));
  return matcher.Next() ? GroupsOf(matcher) : Value();
}

Value Matches(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(2));
  duckdb::vector<Value> matches;
  while ((matches.empty() || matcher.is_global()) && matcher.Next()) matches.push_back(GroupsOf(matcher));
  return Value::LIST(LogicalType::LIST(LogicalType::VARCHAR), std::move(matches));
}

Value FirstGroup(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(2));
  return matcher.Next() ? matcher.ValueOf(std::min(1UZ, matcher.group_count())) : Value();
}

Value Split(Matcher& matcher, Row row) {
  const std::string_view text = row.Text(0);
  matcher.Begin(text, row.Text(1), row.Text(2));
  duckdb::vector<Value> parts;
  size_t done = 0;
  while (matcher.Next()) {
    // An empty match counts only between two characters of a part.
    if (matcher.EndOf(0) == done || matcher.StartOf(0) == text.size()) continue;
    parts.emplace_back(std::string(text.substr(done, matcher.StartOf(0) - done)));
    done = matcher.EndOf(0);
  }
  parts.emplace_back(std::string(text.substr(done)));
  return Value::LIST(LogicalType::VARCHAR, std::move(parts));
}

// (text, pattern [, start [, flags]])
Value Count(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(3), row.Number(2, 1));
  int64_t count = 0;
  while (matcher.Next()) ++count;
  return Value::BIGINT(count);
}

size_t GroupNumbered(const Matcher& matcher, int64_t number) {
  return AtLeast(0, number, "subexpr") == 1 && matcher.group_count() == 0 ? 0 : number;
}

// (text, pattern [, start [, n [, flags [, group]]]])
Value Substring(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(4), row.Number(2, 1));
  return matcher.Advance(row.Number(3, 1)) ? matcher.ValueOf(GroupNumbered(matcher, row.Number(5))) : Value();
}

// (text, pattern [, start [, n [, after the end [, flags [, group]]]]])
Value Position(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(5), row.Number(2, 1));
  const size_t group = GroupNumbered(matcher, row.Number(6));
  if (!matcher.Advance(row.Number(3, 1)) || !matcher.Has(group)) return Value::BIGINT(0);
  const size_t bytes = row.Number(4) == 0 ? matcher.StartOf(group) : matcher.EndOf(group);
  return Value::BIGINT(std::ranges::count_if(row.Text(0).substr(0, bytes), StartsCharacter) + 1);
}

void AppendReplacement(std::string& out, std::string_view replacement, const Matcher& match) {
  for (size_t i = 0; i < replacement.size(); ++i) {
    const char next = replacement[i] == '\\' && i + 1 < replacement.size() ? replacement[i + 1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      out += match.TextOf(next == '&' ? 0 : next - '0');
      ++i;
    } else {
      out += replacement[i];
      if (next == '\\') ++i;
    }
  }
}

// Replaces the nth match, or all for 0.
std::string Replace(Matcher& matcher, Row row, int64_t nth) {
  const std::string_view text = row.Text(0);
  std::string out;
  size_t done = 0;
  for (bool found = matcher.Advance(std::max<int64_t>(AtLeast(0, nth, "n"), 1)); found;
       found = nth == 0 && matcher.Next()) {
    out += text.substr(done, matcher.StartOf(0) - done);
    AppendReplacement(out, row.Text(2), matcher);
    done = matcher.EndOf(0);
  }
  return out.append(text.substr(done));
}

// (text, pattern, replacement [, flags])
std::string ReplaceByFlags(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(3));
  return Replace(matcher, row, matcher.is_global() ? 0 : 1);
}

// (text, pattern, replacement, start [, n [, flags]])
std::string ReplaceFrom(Matcher& matcher, Row row) {
  matcher.Begin(row.Text(0), row.Text(1), row.Text(5), row.Number(3));
  return Replace(matcher, row, row.Number(4, matcher.is_global() ? 0 : 1));
}

// `parameters` has t for each text and n for each number, and a | before those that may be left out.
duckdb::ScalarFunctionSet Overloads(const std::string& name, std::string_view parameters, const LogicalType& type,
                                    auto body) {
  duckdb::ScalarFunctionSet overloads(name);
  duckdb::vector<LogicalType> types;
  for (const auto [i, letter] : std::views::enumerate(parameters)) {
    if (letter != '|') types.emplace_back(letter == 't' ? LogicalType::VARCHAR : LogicalType::BIGINT);
    if (std::cmp_less(i, parameters.find('|'))) continue;
    overloads.AddFunction(
        ByRow(name, types, type, [body, matcher = Matcher()](Row row) mutable { return body(matcher, row); }));
  }
  return overloads;
}

// A position below 1 lies before the text, and does not count from its end.
Bound ResolveSubstr(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() < 2) return nullptr;
  const auto start = arguments[1]->return_type.IsIntegral() ? ValueOf(connection, *arguments[1]) : std::nullopt;
  if (start && !start->IsNull() && *start >= 0) return nullptr;
  return BindCall(connection, "substring_from", std::move(arguments));
}

Bound ResolveSubstring(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() < 2 ||
      !std::ranges::all_of(arguments | std::views::drop(1), IsText, &duckdb::Expression::return_type)) {
    return ResolveSubstr(connection, arguments);
  }
  if (arguments.size() == 3) {
    arguments[1] = BindCall(connection, "similar_to_escape", std::move(arguments[1]), std::move(arguments[2]));
    arguments.pop_back();
  }
  return BindCall(connection, "pg_regexp_part", std::move(arguments));
}

}  // namespace

void AddRegexFunctions(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  const LogicalType texts = LogicalType::LIST(text);
  rules.Add(Overloads("regexp_match", "tt|t", texts, Match));
  rules.Add(Overloads("regexp_count", "tt|nt", LogicalType::INTEGER, Count));
  rules.Add(Overloads("regexp_substr", "tt|nntn", text, Substring));
  rules.Add(Overloads("regexp_instr", "tt|nnntn", LogicalType::INTEGER, Position));
  // Unlike ~, it does not see the padding of a char.
  rules.AddMacros(R"(CREATE MACRO regexp_like(x, pattern) AS
    regexp_matches(pg_regex_text(x::VARCHAR, pattern, ''), pg_regex(pattern, ''), 's'),
    (x, pattern, flags) AS regexp_matches(pg_regex_text(x::VARCHAR, pattern, flags), pg_regex(pattern, flags), 's'))");

  duckdb::ScalarFunctionSet replace = Overloads("pg_regexp_replace", "ttt|t", text, ReplaceByFlags);
  std::ranges::copy(Overloads(replace.name, "tttn|nt", text, ReplaceFrom).functions,
                    std::back_inserter(replace.functions));
  rules.Add(replace);

  rules.Add(Overloads("pg_regexp_split_to_array", "tt|t", texts, Split));
  rules.AddSetReturning("regexp_split_to_table", Replacing("regexp_split_to_array"));
  for (const std::string name : {"regexp_replace", "regexp_split_to_array"}) {
    rules.Add(Replacing(name), std::bind_front(BindUnlessCollated, "pg_" + name));
  }
  rules.Add(Overloads("pg_regexp_matches", "tt|t", LogicalType::LIST(texts), Matches));
  // These pass through a resolver, so that other subjects can add theirs.
  const auto call = [](const char* function, duckdb::ClientContext& connection, Arguments& arguments) {
    return BindCall(connection, function, std::move(arguments));
  };
  rules.Add("pg_regexp_rows", std::bind_front(call, "pg_regexp_matches"));
  rules.Add("pg_regexp_part", std::bind_front(call, "pg_regexp_group"));
  rules.AddSetReturning("regexp_matches", "pg_regexp_rows");

  rules.Add(Overloads("pg_regexp_group", "tt|", text, FirstGroup));
  rules.Add(Replacing("substr"), ResolveSubstr);
  for (const char* name : {"substring", "substring_from"}) rules.Add(Replacing(name), ResolveSubstring);
}

}  // namespace varve::sql::dialect
