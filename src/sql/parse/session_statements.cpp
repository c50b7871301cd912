// Settings, transactions and cursors, in PostgreSQL's forms.

#include <charconv>

#include <absl/strings/numbers.h>

#include <cmath>

#include "base/error.h"
#include "base/text.h"
#include "sql/parse/grammar.h"
#include "sql/search_path.h"

namespace varve::sql {
namespace {

std::string ReadIsolationLevel(TokenReader& reader) {
  if (reader.Accept({"serializable"})) return "serializable";
  if (reader.Accept({"repeatable", "read"})) return "repeatable read";
  reader.Expect({"read"});
  if (reader.Accept({"uncommitted"})) return "read uncommitted";
  reader.Expect({"committed"});
  return "read committed";
}

TransactionModes ReadTransactionModes(TokenReader& reader) {
  TransactionModes modes;
  while (!reader.AtEnd()) {
    if (reader.Accept({"read", "only"})) {
      modes.read_only = true;
    } else if (reader.Accept({"read", "write"})) {
      modes.read_only = false;
    } else if (reader.Accept({"isolation", "level"})) {
      modes.isolation = ReadIsolationLevel(reader);
    } else if (!reader.Accept({"not", "deferrable"})) {
      reader.Expect({"deferrable"});
    }
    reader.Accept({","});
  }
  // One snapshot is serializable only for a transaction that writes nothing.
  if (modes.isolation == "serializable" && modes.read_only != true) Unsupported("SERIALIZABLE without READ ONLY");
  return modes;
}

TransactionModes ReadModesToSet(TokenReader& reader) {
  if (reader.At({"snapshot"})) Unsupported("SET TRANSACTION SNAPSHOT");
  if (reader.AtEnd()) reader.Fail();
  return ReadTransactionModes(reader);
}

std::string ReadSettingName(TokenReader& reader) {
  if (reader.Accept({"time", "zone"})) return "timezone";
  if (reader.Accept({"transaction", "isolation", "level"})) return "transaction_isolation";
  if (reader.Accept({"session", "authorization"})) return "session_authorization";
  std::string name = reader.Name();
  while (reader.Accept({"."})) name += "." + reader.Name();
  return Lowercase(name);
}

std::optional<std::string> ReadSettingValue(TokenReader& reader, bool lists_schemas = false) {
  if (reader.Accept({"default"})) return std::nullopt;
  if (reader.At({"timestamp"}) || reader.At({"timestamptz"})) {
    TokenReader typed = reader;
    typed.Skip();
    if (typed.At(Token::Kind::kString)) reader = typed;
  }
  // A string may hold a whole list, as clients send one that they have read.
  const auto item = [&] {
    return lists_schemas && reader.At(Token::Kind::kQuotedName) ? AsItemOfSearchPath(reader.Value()) : reader.Value();
  };
  std::string value = item();
  while (reader.Accept({","})) value += ", " + item();
  return value;
}

// A number is the hours east of Greenwich, and gets PostgreSQL's name for such a zone.
// An offset with a colon, such as +05:30, counts westward there, as it does after the name UTC.
std::string NameOfZone(std::string zone) {
  if (zone.contains(':') && zone.find_first_not_of("+-:0123456789") == std::string::npos) return "UTC" + zone;
  double hours = 0;
  if (!absl::SimpleAtod(zone, &hours) || !std::isfinite(hours) || std::abs(hours) > 24) return zone;
  const double minutes = std::abs(hours) * 60;
  if (minutes != std::floor(minutes)) return zone;
  const auto [whole, rest] = std::div(static_cast<int>(minutes), 60);
  const std::string offset = rest == 0 ? fmt::format("{:02}", whole) : fmt::format("{:02}:{:02}", whole, rest);
  return hours < 0 ? fmt::format("<-{0}>+{0}", offset) : fmt::format("<+{0}>-{0}", offset);
}

// After INTERVAL: '-08:00' [HOUR [TO MINUTE]], or '5' HOUR. Gives the hours.
std::string ReadOffsetOfZone(TokenReader& reader) {
  if (!reader.At(Token::Kind::kString)) reader.Fail();
  const std::string text = ReadSettingValue(reader).value_or("");
  const bool counts_hours = reader.Accept({"hour"}) && !reader.Accept({"to", "minute"});
  const size_t colon = text.find(':');
  int hours = 0;
  uint32_t minutes = 0;
  const bool has_end = colon == std::string::npos ? counts_hours : absl::SimpleAtoi(text.substr(colon + 1), &minutes);
  if (!has_end || !absl::SimpleAtoi(text.substr(0, colon), &hours) || minutes >= 60)
    Unsupported("a time zone's interval that is not like '-08:00'");
  const double part = counts_hours ? 0 : minutes / 60.0;
  return fmt::to_string(text.contains('-') ? hours - part : hours + part);
}

// This reads what follows SET [SESSION | LOCAL].
Set ParseAssignment(TokenReader& reader, bool local) {
  if (reader.AtAnyOf({"constraints", "global", "variable"})) Unsupported("SET " + reader.Name());
  if (reader.Accept({"time", "zone"})) {
    if (reader.Accept({"interval"})) return {"timezone", NameOfZone(ReadOffsetOfZone(reader)), local};
    return {"timezone", reader.Accept({"local"}) ? std::nullopt : ReadSettingValue(reader).transform(NameOfZone),
            local};
  }
  std::string name = ReadSettingName(reader);
  const bool assigned = reader.AcceptAnyOf({"=", "to"});
  if (name == "schema") {
    name = "search_path";
  } else if (name == "names") {
    name = "client_encoding";
  } else if (!assigned && name != "role" && name != "session_authorization") {
    reader.Fail();
  }
  if (name == "timezone") return {name, ReadSettingValue(reader).transform(NameOfZone), local};
  return {name, ReadSettingValue(reader, name == kSearchPathSetting), local};
}

StatementBody ParseSet(TokenReader& reader) {
  const bool local = reader.Accept({"local"});
  if (!local && !reader.At({"session", "authorization"}) && !reader.At({"session", "characteristics"})) {
    reader.Accept({"session"});
  }
  if (reader.Accept({"transaction"})) return SetTransaction{ReadModesToSet(reader)};
  if (!local && reader.Accept({"session", "characteristics", "as", "transaction"})) {
    return SetTransaction{ReadModesToSet(reader), /*sets_defaults=*/true};
  }
  return ParseAssignment(reader, local);
}

Savepoint ParseSavepointUse(TokenReader& reader, Savepoint::Verb verb) {
  reader.Accept({"savepoint"});
  return {verb, reader.FoldedName()};
}

template <typename End>
StatementBody ParseTransactionEnd(TokenReader& reader) {
  reader.AcceptAnyOf({"work", "transaction"});
  if (std::same_as<End, Rollback> && reader.Accept({"to"})) {
    return ParseSavepointUse(reader, Savepoint::Verb::kRollBackTo);
  }
  if (reader.At({"prepared"})) Unsupported("a prepared transaction");
  if (reader.At({"and", "chain"})) Unsupported("AND CHAIN");
  reader.Accept({"and", "no", "chain"});
  return End{};
}

DeclareCursor ParseDeclare(TokenReader& reader) {
  DeclareCursor declare{.name = reader.FoldedName()};
  while (!reader.Accept({"cursor"})) {
    if (reader.At({"scroll"})) Unsupported("a SCROLL cursor");
    if (reader.Accept({"binary"})) {
      declare.binary = true;
    } else if (!reader.AcceptAnyOf({"asensitive", "insensitive"})) {
      reader.Expect({"no", "scroll"});
    }
  }
  if (reader.AcceptAnyOf({"with", "without"})) reader.Expect({"hold"});
  reader.Expect({"for"});
  declare.query = ParseQuery(reader);
  return declare;
}

Fetch ParseFetch(TokenReader& reader, bool move) {
  constexpr std::string_view kNotForward = "moving a cursor other than forward";
  if (reader.AtAnyOf({"absolute", "backward", "first", "last", "prior", "relative", "-"})) Unsupported(kNotForward);
  Fetch fetch{.count = 1, .move = move};
  reader.AcceptAnyOf({"next", "forward"});
  if (reader.Accept({"all"})) {
    fetch.count.reset();
  } else if (reader.At(Token::Kind::kNumber)) {
    const TokenReader before = reader;
    const std::string count = reader.Value();
    const auto [end, error] = std::from_chars(count.data(), count.data() + count.size(), *fetch.count);
    if (error != std::errc() || *end != '\0') before.Fail();
    if (fetch.count == 0) Unsupported(kNotForward);
  }
  reader.AcceptAnyOf({"from", "in"});
  fetch.cursor = reader.FoldedName();
  return fetch;
}

std::optional<std::string> ReadNameOrAll(TokenReader& reader) {
  if (reader.Accept({"all"})) return std::nullopt;
  return reader.FoldedName();
}

}  // namespace

std::optional<StatementBody> ParseSessionStatement(TokenReader& reader) {
  if (reader.Accept({"set"})) return ParseSet(reader);
  if (reader.Accept({"reset"})) return Set{.name = ReadSettingName(reader)};
  const bool lists_tables =
      reader.At({"show", "tables"}) || reader.At({"show", "all", "tables"}) || reader.At({"show", "databases"});
  if (!lists_tables && reader.Accept({"show"})) return Show{ReadSettingName(reader)};

  if (reader.Accept({"start", "transaction"}) || reader.Accept({"begin"})) {
    reader.AcceptAnyOf({"work", "transaction"});
    return Begin{ReadTransactionModes(reader)};
  }
  if (reader.AcceptAnyOf({"commit", "end"})) return ParseTransactionEnd<Commit>(reader);
  if (reader.AcceptAnyOf({"rollback", "abort"})) return ParseTransactionEnd<Rollback>(reader);
  if (reader.Accept({"savepoint"})) return Savepoint{.name = reader.FoldedName()};
  if (reader.Accept({"release"})) return ParseSavepointUse(reader, Savepoint::Verb::kRelease);

  if (reader.Accept({"declare"})) return ParseDeclare(reader);
  if (reader.Accept({"fetch"})) return ParseFetch(reader, false);
  if (reader.Accept({"move"})) return ParseFetch(reader, true);
  if (reader.Accept({"close"})) return CloseCursor{ReadNameOrAll(reader)};
  if (reader.Accept({"deallocate", "prepare"}) || reader.Accept({"deallocate"})) {
    return Deallocate{ReadNameOrAll(reader)};
  }
  if (reader.Accept({"discard", "all"})) return DiscardAll{};
  if (reader.Accept({"discard", "plans"})) return DiscardPart{DiscardPart::Part::kPlans};
  if (reader.Accept({"discard", "sequences"})) return DiscardPart{DiscardPart::Part::kSequences};
  if (reader.Accept({"discard", "temp"}) || reader.Accept({"discard", "temporary"})) {
    return DiscardPart{DiscardPart::Part::kTemporaryTables};
  }
  if (reader.Accept({"unlisten", "*"})) return Unlisten{};
  return std::nullopt;
}

}  // namespace varve::sql
