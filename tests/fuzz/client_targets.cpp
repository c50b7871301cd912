// What clients send.
#include <fstream>

#include "base/files.h"
#include "fuzz/loading.h"
#include "fuzz/targets.h"
#include "load/csv/pg_file.h"
#include "pgtypes/oids.h"
#include "pgtypes/parameter.h"
#include "pgtypes/text_rows.h"
#include "pgtypes/types.h"
#include "pgwire/conversation.h"
#include "pgwire/handshake.h"

namespace varve::fuzz {
namespace {

using namespace std::string_literals;
using Seeds = std::vector<std::string>;

std::string Message(char type, std::string_view body = "") {
  std::string bytes;
  pgtypes::AppendMessage(bytes, type, [&] { bytes += body; });
  return bytes;
}

std::string Int32s(std::initializer_list<int32_t> numbers) {
  std::string bytes;
  for (const int32_t number : numbers) pgtypes::AppendInt(bytes, number);
  return bytes;
}

// Answers every statement, so that the protocol's own states are reached.
class Session : public pgwire::Session {
 public:
  pgtypes::Description Describe(const sql::Statement& statement, std::span<const pgtypes::TypeOid> types) override {
    pgtypes::Description description{.parameters = {types.begin(), types.end()}};
    if (statement.text.contains("$1") && types.empty()) description.parameters = {pgtypes::oid::kInt4};
    if (HasRows(statement)) description.columns = {{"n"}};
    return description;
  }

  pgwire::Outcome Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter>,
                          const pgwire::CopySource& copy, bool) override {
    const auto& body = statement.body;
    if (std::holds_alternative<sql::Truncate>(body)) throw Error(sqlstate::kUndefinedTable, "no such table");
    if (std::holds_alternative<sql::Begin>(body)) status_ = Status::kOpen;
    if (std::holds_alternative<sql::Rollback>(body)) status_ = Status::kIdle;
    if (const auto* set = std::get_if<sql::Set>(&body))
      encoding_ = pgwire::ClientEncoding::NameOf(set->value.value_or(""));
    while (std::holds_alternative<sql::CopyIn>(body) && copy()) {
    }
    if (!HasRows(statement)) return {.tag = "DONE"};
    return {"SELECT", pgtypes::TextRows({"n"}, {{"1"}, {"2"}, {"3"}})};
  }

  void Sync(std::string* /*unsent_tag*/) override {}
  void Fail(const Error&) override {
    if (status_ == Status::kOpen) status_ = Status::kFailed;
  }
  pgwire::TransactionStatus status() const override { return status_; }
  bool has_writes() const override { return false; }
  std::string_view client_encoding() const override { return encoding_; }
  std::map<std::string, std::string> TakeChangedSettings() override { return {}; }
  void Cancel(Error) override {}

 private:
  using Status = pgwire::TransactionStatus;

  static bool HasRows(const sql::Statement& statement) {
    return std::holds_alternative<sql::Query>(statement.body) || std::holds_alternative<sql::CopyOut>(statement.body) ||
           std::holds_alternative<sql::DeclareCursor>(statement.body);
  }

  Status status_ = Status::kIdle;
  std::string encoding_ = "UTF8";
};

class Backend : public pgwire::Backend {
 public:
  std::optional<std::string> FindVerifier(const std::string& user) override {
    static const std::string verifier = pgwire::MakeScramVerifier("secret");
    return user == "ada" ? std::optional(verifier) : std::nullopt;
  }
  std::unique_ptr<pgwire::Session> OpenSession(pgwire::Login) override { return nullptr; }
};

// The first byte says in what pieces the rest arrives.
class Pieces {
 public:
  explicit Pieces(std::string_view input) : size_(TakeByte(input) + 1), rest_(input) {}

  bool Deliver(pgwire::Inbox& in) {
    const std::string_view piece = rest_.substr(0, size_);
    in.Receive(piece);
    rest_.remove_prefix(piece.size());
    return !piece.empty();
  }

 private:
  size_t size_;
  std::string_view rest_;
};

void LogIn(std::string_view input) {
  Backend backend;
  pgwire::Handshake handshake(backend, "decoy", "random", {.offered = true, .end_point = "certificate"});
  pgwire::Inbox in;
  pgwire::Outbox out;
  for (Pieces pieces(input); pieces.Deliver(in);) {
    const auto result = handshake.Advance(in, out);
    VARVE_CHECK(!result || !std::holds_alternative<pgwire::Login>(*result));  // No input knows the password.
    if (result && std::holds_alternative<pgwire::CancelKey>(*result)) return;
  }
}

Seeds Logins() {
  const std::string startup = Message(' ', "\0\3\0\0user\0ada\0options\0-c a=b\\ c --d=e\0_pq_.x\0y\0\0"s).substr(1);
  const std::string first = "n,,n=,r=abc";
  const std::string sasl = Message('p', "SCRAM-SHA-256\0"s + Int32s({static_cast<int32_t>(first.size())}) + first);
  const std::string proof = Message('p', "c=biws,r=abccmFuZG9t,p=" + std::string(43, 'A') + "=");
  return {"\xff" + startup + sasl, "\xff" + startup + sasl + proof, "\7" + Int32s({8, 80877103}) + startup + sasl,
          "\xff" + Int32s({16, 80877102, 1, 2})};
}

void Converse(std::string_view input) {
  Pieces pieces(input);
  pgwire::Inbox in;
  pgwire::Outbox out;
  std::counting_semaphore<> copy_slots(1);
  const auto await_input = [&] {
    if (!pieces.Deliver(in)) throw Error(sqlstate::kConnectionFailure, "the client is gone");
  };
  pgwire::Conversation conversation(std::make_unique<Session>(), {in, out, await_input, copy_slots}, {});
  using Next = pgwire::Conversation::Next;
  for (Next next = Next::kAdvance; next == Next::kAdvance || (next == Next::kReceive && pieces.Deliver(in));) {
    next = conversation.Advance();
    out.MarkSent(out.unsent().size());
  }
}

Seeds Conversations() {
  constexpr int32_t kTextArray = 1009;
  const auto query = [](const std::string& text) { return Message('Q', text + '\0'); };
  const std::string bind = Message('B', "p\0s\0\0\1\0\1\0\1"s + Int32s({4, 7}) + "\0\1\0\1"s);
  const std::string execute = Message('E', "p\0"s + Int32s({2}));
  return {
      "\xff" + query("begin; declare c cursor for from t; fetch 2 from c; close c; truncate t") + query("rollback"),
      "\x10" + Message('P', "s\0select $1\0\0\0"s) + Message('D', "Ss\0"s) + bind + Message('D', "Pp\0"s) + execute +
          Message('H') + execute + Message('C', "Ss\0"s) + Message('S') + query("deallocate all") + Message('X'),
      "\xff" + query("set names 'latin1'") + Message('P', "s\0select '\xe9', $1\0\0\1"s + Int32s({kTextArray})) +
          Message('B', "p\0s\0\0\1\0\1\0\1"s + Int32s({25, 1, 0, pgtypes::kTextOid, 1, 1, 1}) + "\xe9\0\0"s) + execute +
          Message('S'),
      "\3" + query("copy t from stdin") + Message('d', "1\n") + Message('c') + query("copy t from stdin") +
          Message('f', "no\0"s) + query("copy t to stdout (format csv, header)") + query("copy t to stdout binary")};
}

void ParseSql(std::string_view input) {
  pgtypes::CheckText(input);
  sql::Parse(input);
}

Seeds Statements() {
  return {"create or replace table s.t (a int not null, b decimal(9,2)[]) with (cluster_by = 'a', retention = '1d')",
          "create table t (x) with (file_rows = 9) as select $1; alter table t reset (retention); optimize t",
          "create table c clone t at (version => 3); restore table t to version 2; undrop table t",
          "alter table t add column c text; alter table t rename a to b; alter table t set schema s",
          "create view v as with a as (select 1) from a; drop view if exists v; create schema s; drop schema s cascade",
          "create user u password E'a\\'b' admin; alter user \"U\" noadmin; drop user u",
          "grant read on schema s to u; revoke all on a, b from public; grant write on warehouse w to u",
          "create warehouse w size = 8; alter warehouse w set min_size = 1, max_size = 4; drop warehouse w",
          "set local a.b to 'c', d; reset all; show time zone; discard all; deallocate prepare p; unlisten *",
          "begin isolation level serializable, read only; savepoint a; rollback to a; release a; commit",
          "declare c binary cursor for values ($x$a$x$); fetch forward 3 from c; move all in c; close all -- end",
          "copy t (a) from 's3://b/k' (format csv, delimiter ';', null ''); copy (from t) to stdout with csv header",
          "merge into t using s on t.a = s.a when matched then delete; /* a /* b */ */ explain analyze pivot t on a"};
}

const std::vector<pgtypes::TypeOid>& KnownTypes() {
  static const std::vector<pgtypes::TypeOid> known = [] {
    constexpr pgtypes::TypeOid kLastBuiltIn = 4000;
    std::vector<pgtypes::TypeOid> types;
    for (pgtypes::TypeOid oid = 1; oid < kLastBuiltIn; ++oid) {
      try {
        if (pgtypes::TypeOfOid(oid)) types.push_back(oid);
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
      }
    }
    return types;
  }();
  return known;
}

enum Form : char { kText, kBinary, kUntyped, kForms };

void ReadParameter(std::string_view input) {
  const pgtypes::TypeOid type = KnownTypes()[TakeByte(input) % KnownTypes().size()];
  const size_t form = TakeByte(input) % kForms;
  const pgtypes::Parameter parameter{form == kUntyped ? pgtypes::oid::kOpen : type,
                                     form == kBinary ? pgtypes::Format::kBinary : pgtypes::Format::kText,
                                     std::string(input)};
  duckdb::ClientContext& context = Loading().context();
  // Printing shows a value that was accepted but is not valid.
  embedded::IntoDuckDb([&] {
    if (form == kUntyped) return pgtypes::ParameterValue(parameter, *pgtypes::TypeOfOid(type), context).ToString();
    return pgtypes::ParameterValue(parameter, context).ToString();
  });
}

Seeds Parameters() {
  Seeds seeds;
  for (size_t i = 0; i < KnownTypes().size(); ++i) {
    const auto choice = static_cast<char>(i);
    const auto element = pgtypes::ElementOid(KnownTypes()[i]);
    const std::string header = element ? Int32s({1, 0, static_cast<int32_t>(*element), 1, 1, 8}) : "";
    seeds.push_back(std::string{choice, kBinary} + header + Int32s({0, 1}));
    seeds.push_back(std::string{choice, kText} + (element ? R"({"1",NULL,2.5e3})" : "2026-01-02 03:04:05+06 BC"));
  }
  return seeds;
}

void Copy(std::string_view input) {
  static const ScratchDir dir;
  const auto from = dir.path() / "from";
  const auto to = dir.path() / "to";
  std::filesystem::remove(to);
  const bool binary = input.starts_with(pgtypes::kBinaryCopySignature);
  std::ofstream(from) << input;
  if (!binary) {
    const pgtypes::CopyFormat format{.kind = pgtypes::CopyFormat::Kind::kText, .delimiter = '\t', .null = "\\N"};
    return load::TextToCsv(Loading(), from, {}, format, load::ReadTextHeader(from, format).size(), to);
  }
  std::vector<catalog::pb::Column> columns;
  for (const char* type : {"DECIMAL(9,2)", "INTEGER[]", "TIMESTAMP", "BLOB"}) columns.emplace_back().set_type(type);
  embedded::IntoDuckDb([&] { load::BinaryToCsv(Loading(), from, columns, to); });
}

Seeds CopyData() {
  const std::string row = "\0\4"s + Int32s({8, 0, 2, 28, 1, 0, pgtypes::oid::kInt4, 1, 1, 4, 7, 8, 0, 1, -1});
  return {"a\tb\n\\x41\\101\\t\"\t\\N\r\n\\.\n",
          std::string(pgtypes::kBinaryCopySignature) + Int32s({0, 0}) + row + "\xff\xff"};
}

const bool registered = Register("pg_login", {LogIn, Logins}) &&
                        Register("pg_conversation", {Converse, Conversations}) &&
                        Register("pg_parameter", {ReadParameter, Parameters}) &&
                        Register("pg_copy", {Copy, CopyData}) && Register("sql", {ParseSql, Statements});

}  // namespace
}  // namespace varve::fuzz
