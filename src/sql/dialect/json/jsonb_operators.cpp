// What only jsonb has: containment, tests for keys, and changes. Equal strings are spelled alike in it.

#include <absl/strings/ascii.h>

#include <deque>

#include "embedded/json_text.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/json/parts.h"

namespace varve::sql::dialect {
namespace {

namespace json = embedded::json;
using duckdb::ClientContext;
using duckdb::LogicalType;
using embedded::IsJsonb;
using embedded::JsonbType;
using json::Kind;
using json::KindOf;
using json::Member;
using json::MembersOf;
using Members = std::vector<Member>;

constexpr const char* kContains = "jsonb_contains";
constexpr const char* kConcatenate = "jsonb_concat";
constexpr const char* kHasAny = "pg_jsonb_has_any";
constexpr const char* kHasAll = "pg_jsonb_has_all";
constexpr const char* kWithout = "pg_jsonb_without";
constexpr const char* kWithoutIndex = "pg_jsonb_without_index";
constexpr const char* kChange = "pg_jsonb_change";

std::string_view WithoutLastZeros(std::string_view scalar) {
  if (KindOf(scalar) != Kind::kNumber || !scalar.contains('.')) return scalar;
  const size_t last = scalar.find_last_not_of('0');
  return scalar.substr(0, scalar[last] == '.' ? last : last + 1);
}

bool Contains(std::string_view whole, std::string_view part, int depth) {
  if (KindOf(whole) != KindOf(part)) return false;
  if (KindOf(part) < Kind::kArray) return WithoutLastZeros(whole) == WithoutLastZeros(part);
  const Members members = MembersOf(whole);
  return std::ranges::all_of(MembersOf(part), [&](const Member& wanted) {
    return std::ranges::any_of(members, [&](const Member& member) {
      return member.key == wanted.key && Contains(member.value, wanted.value, json::Deeper(depth));
    });
  });
}

// At the top, an array also contains its scalars.
bool ContainsAtTop(Row row) {
  const bool is_element = KindOf(row.Text(0)) == Kind::kArray && KindOf(row.Text(1)) < Kind::kArray;
  return is_element ? Contains(row.Text(0), fmt::format("[{}]", row.Text(1)), 0)
                    : Contains(row.Text(0), row.Text(1), 0);
}

Members AsElements(std::string_view value) {
  return KindOf(value) == Kind::kArray ? MembersOf(value) : Members{{.value = value}};
}

// The operators that take a key also take a string in an array.
std::string_view NameOf(const Member& member) { return member.key.empty() ? member.value : member.key; }

// NULL among them names nothing.
Members NamesIn(std::string_view texts) {
  Members names = AsElements(texts);
  std::erase_if(names, [](const Member& name) { return KindOf(name.value) != Kind::kString; });
  return names;
}

// (document, one name or an array of them), as is the next.
template <bool kNeedsAll>
bool Has(Row row) {
  const Members members = KindOf(row.Text(0)) == Kind::kObject ? MembersOf(row.Text(0)) : AsElements(row.Text(0));
  const auto has = [&](const Member& name) { return std::ranges::contains(members, name.value, NameOf); };
  return kNeedsAll ? std::ranges::all_of(NamesIn(row.Text(1)), has) : std::ranges::any_of(NamesIn(row.Text(1)), has);
}

Kind KindOfContainer(std::string_view value) {
  if (KindOf(value) >= Kind::kArray) return KindOf(value);
  throw Error(sqlstate::kInvalidParameter, "only an array or an object can be changed, not {:.60}", value);
}

std::string Without(Row row) {
  const Members names = NamesIn(row.Text(1));
  Members members = MembersOf(row.Text(0));
  std::erase_if(members, [&](const Member& member) { return std::ranges::contains(names, NameOf(member), NameOf); });
  return json::Join(KindOfContainer(row.Text(0)), members);
}

std::string Concatenate(Row row) {
  const bool are_objects = KindOf(row.Text(0)) == Kind::kObject && KindOf(row.Text(1)) == Kind::kObject;
  const auto parts_of = are_objects ? MembersOf : AsElements;
  Members members = parts_of(row.Text(0));
  members.append_range(parts_of(row.Text(1)));
  return embedded::AsJsonb(json::Join(are_objects ? Kind::kObject : Kind::kArray, members));
}

// Sets or removes what is at the end of a path. A path that leads nowhere changes nothing.
struct Change {
  std::string At(std::string_view container, std::span<const Member> path) const {
    const Kind kind = KindOf(container);
    if (path.empty() || kind < Kind::kArray) return std::string(container);
    const std::string_view step = path.front().value;
    Members members = MembersOf(container);
    if (members.empty() && !creates) return std::string(container);
    const std::optional<int64_t> index = kind == Kind::kArray
                                             ? IndexOfStep(json::Unquote(step), members.size())
                                             : std::ranges::find(members, step, &Member::key) - members.begin();
    if (!index || step == "null")
      throw Error(sqlstate::kInvalidParameter, "{:.60} cannot be a step of this path", step);
    std::string inner;
    if (*index < 0 || *index >= std::ssize(members)) {
      if (value && creates && path.size() == 1)
        members.insert(*index < 0 ? members.begin() : members.end(), {step, *value});
    } else if (path.size() > 1) {
      members[*index].value = inner = At(members[*index].value, path.subspan(1));
    } else if (value) {
      members[*index].value = *value;
    } else {
      members.erase(members.begin() + *index);
    }
    return json::Join(kind, members);
  }

  std::optional<std::string_view> value;
  bool creates = false;
};

// (document, path [, value [, whether to create it]])
std::string ChangeAtPath(Row row) {
  KindOfContainer(row.Text(0));
  const Change change = row.size() == 2 ? Change() : Change{row.Text(2), row.size() == 3 || row.Get<bool>(3)};
  return embedded::AsJsonb(change.At(row.Text(0), MembersOf(row.Text(1))));
}

std::string WithoutIndex(Row row) {
  if (KindOf(row.Text(0)) != Kind::kArray) throw Error(sqlstate::kInvalidParameter, "only an array has indexes");
  const std::string step = fmt::format("\"{}\"", row.Number(1));
  return Change().At(row.Text(0), AsElements(step));
}

std::string WithoutNulls(std::string_view value, bool also_in_arrays, int depth) {
  const Kind kind = KindOf(value);
  if (kind < Kind::kArray) return kind == Kind::kString ? json::Quote(json::Unquote(value)) : std::string(value);
  std::deque<std::string> texts;
  const auto stripped = [&](std::string_view part) -> std::string_view {
    return texts.emplace_back(WithoutNulls(part, also_in_arrays, json::Deeper(depth)));
  };
  Members kept;
  for (const auto& [key, member] : MembersOf(value)) {
    if (member != "null" || (kind == Kind::kArray && !also_in_arrays))
      kept.push_back({stripped(key), stripped(member)});
  }
  return json::Join(kind, kept, "");
}

template <bool kIsJsonb>
std::string StripNulls(Row row) {
  std::string text = WithoutNulls(absl::StripAsciiWhitespace(row.Text(0)), row.size() > 1 && row.Get<bool>(1), 0);
  return kIsJsonb ? embedded::AsJsonb(text) : std::move(text);
}

std::string Indented(std::string_view value, int depth) {
  if (KindOf(value) < Kind::kArray) return std::string(value);
  const std::string line = '\n' + std::string(4UZ * depth, ' ');
  std::string text(1, value.front());
  for (const auto& [key, member] : MembersOf(value)) {
    text += fmt::format("{}{}    {}{}{}", text.size() > 1 ? "," : "", line, key, key.empty() ? "" : ": ",
                        Indented(member, json::Deeper(depth)));
  }
  return text + line + value.back();
}

// Beside a jsonb, text in quotes is one too. Any other text stays text, which || joins as such.
Bound ResolveOfTwo(const char* function, bool swaps, ClientContext& connection, Arguments& operands) {
  const auto may_be_jsonb = [](const Bound& operand) {
    using enum duckdb::LogicalTypeId;
    return IsJson(operand->return_type) || operand->return_type.id() == SQLNULL ||
           (IsText(operand->return_type) && operand->type == duckdb::ExpressionType::VALUE_CONSTANT);
  };
  if (operands.size() != 2 || std::ranges::none_of(operands, IsJsonb, &duckdb::Expression::return_type) ||
      !std::ranges::all_of(operands, may_be_jsonb)) {
    return nullptr;
  }
  for (Bound& operand : operands) operand = BindCast(connection, std::move(operand), JsonbType());
  if (swaps) std::ranges::reverse(operands);
  return BindCall(connection, function, std::move(operands));
}

// The second argument is one text or an array of them.
Bound ResolveWithTexts(const char* function, bool is_array, ClientContext& connection, Arguments& arguments) {
  if (arguments.size() < 2) return nullptr;
  arguments[1] = is_array ? BindTextsAsJson(connection, std::move(arguments[1]))
                          : BindAsJson(connection, BindCast(connection, std::move(arguments[1]), LogicalType::VARCHAR));
  return BindCall(connection, function, std::move(arguments));
}

Bound ResolveRemoval(ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2 || !IsJsonb(operands[0]->return_type)) return nullptr;
  if (operands[1]->return_type.IsIntegral()) return BindCall(connection, kWithoutIndex, std::move(operands));
  return ResolveWithTexts(kWithout, operands[1]->return_type.IsNested(), connection, operands);
}

// A cast of null to a number or a boolean gives NULL. DuckDB's casts of JSON do that, and reach its other types too.
void CastAsJson(ClientContext& connection, Bound& operand, const LogicalType& target, bool) {
  // DuckDB counts no decimal type as complete.
  const bool is_complete = target.IsComplete() || (target.id() == duckdb::LogicalTypeId::DECIMAL && target.AuxInfo());
  if (!IsJsonb(operand->return_type) || !is_complete || target.id() == duckdb::LogicalTypeId::VARCHAR) return;
  operand = target.IsNumeric() ? BindCall(connection, "#>>", std::move(operand), BindConstant("{}"))
                               : BindCast(connection, std::move(operand), LogicalType::JSON());
}

}  // namespace

void AddJsonbOperators(Rules& rules) {
  const LogicalType jsonb = JsonbType();
  const LogicalType plain = LogicalType::JSON();
  const LogicalType flag = LogicalType::BOOLEAN;
  rules.Add(ByRow(kContains, {jsonb, jsonb}, flag, &ContainsAtTop));
  rules.Add(Replacing("@>"), std::bind_front(ResolveOfTwo, kContains, false));
  rules.Add(Replacing("<@"), std::bind_front(ResolveOfTwo, kContains, true));
  rules.Add(ByRow(kConcatenate, {jsonb, jsonb}, jsonb, &Concatenate));
  rules.Add(Replacing("||"), std::bind_front(ResolveOfTwo, kConcatenate, false));

  rules.Add(ByRow(kHasAny, {jsonb, plain}, flag, &Has<false>));
  rules.Add(ByRow(kHasAll, {jsonb, plain}, flag, &Has<true>));
  for (const char* name : {"?", "jsonb_exists"}) rules.Add(name, std::bind_front(ResolveWithTexts, kHasAny, false));
  for (const char* name : {"?|", "jsonb_exists_any"}) rules.Add(name, std::bind_front(ResolveWithTexts, kHasAny, true));
  for (const char* name : {"?&", "jsonb_exists_all"}) rules.Add(name, std::bind_front(ResolveWithTexts, kHasAll, true));

  rules.Add(ByRow(kWithout, {jsonb, plain}, jsonb, &Without));
  rules.Add(ByRow(kWithoutIndex, {jsonb, LogicalType::BIGINT}, jsonb, &WithoutIndex));
  rules.Add(Replacing("-"), ResolveRemoval);
  rules.Add(ByRow(kChange, {jsonb, plain}, jsonb, &ChangeAtPath));
  rules.Add(ByRow(kChange, {jsonb, plain, jsonb}, jsonb, &ChangeAtPath));
  rules.Add(ByRow(kChange, {jsonb, plain, jsonb, flag}, jsonb, &ChangeAtPath));
  for (const char* name : {"#-", "jsonb_set"}) rules.Add(name, std::bind_front(ResolveWithTexts, kChange, true));

  rules.Add(ByRow("json_strip_nulls", {plain}, plain, &StripNulls<false>));
  rules.Add(ByRow("json_strip_nulls", {plain, flag}, plain, &StripNulls<false>));
  rules.Add(ByRow("jsonb_strip_nulls", {jsonb}, jsonb, &StripNulls<true>));
  rules.Add(ByRow("jsonb_strip_nulls", {jsonb, flag}, jsonb, &StripNulls<true>));
  rules.Add(ByRow("jsonb_pretty", {jsonb}, LogicalType::VARCHAR, [](Row row) { return Indented(row.Text(0), 0); }));
  rules.OnCast(CastAsJson);
}

}  // namespace varve::sql::dialect
