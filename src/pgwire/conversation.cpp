#include "pgwire/conversation.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "pgtypes/changed_result.h"
#include "pgtypes/oids.h"
#include "pgtypes/open_number.h"
#include "pgwire/control.h"
#include "pgwire/keeping.h"
#include "pgwire/message_types.h"
#include "sql/parse/later_statements.h"
#include "sql/parse/statement_facts.h"

namespace varve::pgwire {
namespace {

std::vector<pgtypes::Format> ReadFormats(pgtypes::FieldReader& reader) {
  std::vector<pgtypes::Format> formats(reader.Int<uint16_t>());
  for (pgtypes::Format& format : formats) {
    const auto code = reader.Int<uint16_t>();
    if (code > 1) throw Error(sqlstate::kInvalidParameter, "unsupported format code {}", code);
    format = code == 0 ? pgtypes::Format::kText : pgtypes::Format::kBinary;
  }
  return formats;
}

// The body of Describe and of Close.
struct Target {
  bool is_portal;
  std::string name;
};

Target ReadTarget(pgtypes::FieldReader& reader, const ClientEncoding& encoding) {
  const char kind = reader.Bytes(1).front();
  if (kind != 'P' && kind != 'S') throw Error(sqlstate::kProtocolViolation, "expected a portal or a statement");
  Target target{kind == 'P', encoding.ReadText(reader)};
  reader.ExpectEnd();
  return target;
}

uint64_t ReadRowLimit(pgtypes::FieldReader& reader) {
  const auto limit = reader.Int<int32_t>();
  reader.ExpectEnd();
  return limit > 0 ? limit : kAllRows;
}

std::optional<std::vector<pgtypes::ResultColumn>> ColumnsOf(const Portal& started) {
  const bool has_data_rows = started.rows && !started.prepared->As<sql::CopyOut>();
  return has_data_rows ? std::optional(started.rows->columns()) : std::nullopt;
}

bool CountsRows(const Prepared& write) {
  return write.As<sql::Change>() || write.As<sql::Insert>() || write.As<sql::CreateTable>() || write.As<sql::CopyIn>();
}

// Copies of a long message must wait for room, or get 53200, as its statement would.
void WithinMemory(pgtypes::FieldReader message, const std::invocable auto& copy) {
  constexpr size_t kLongMessageBytes = 256 << 10;
  if (message.Rest().size() < kLongMessageBytes) return copy();
  memory::Account(std::make_shared<Cancellation>()).Charging(copy);
}

}  // namespace

Conversation::Conversation(std::unique_ptr<Session> session, Channel channel, CancelKey key)
    : session_(std::move(session)),
      channel_(std::move(channel)),
      interrupt_(*session_, channel_.has_unread_input),
      runner_(*session_, channel_, interrupt_) {
  if (!channel_.in.empty()) interrupt_.NoteInput();
  channel_.out.BackendKeyData(key);
  SendReady();
}

Conversation::Next Conversation::Advance(Thread thread) {
  idle_share_.reset();
  for (flush_ = false; !flush_ && channel_.out.unsent().size() < kFlushBytes;) {
    const bool is_work = NextIsWork();
    if (is_work && thread == Thread::kControl && !interrupt_.is_pending()) return Next::kAwaitThread;
    std::optional<Message> message;
    if (!delivery_ && !script_) {
      message = channel_.in.Peek(kMaxMessageBytes);
      if (!message) {
        NoteIfAllAnswered();
        return Next::kReceive;
      }
      if (!SettleAnswersBefore(*message)) continue;
      channel_.in.Take(kMaxMessageBytes);
      if (message->type != kSync) SendHeldTag();
      if (message->type == kTerminate) return Next::kClose;
      if (!kKnownTypes.contains(message->type)) {
        throw Error(sqlstate::kProtocolViolation, "invalid message type {:#04x}", message->type);
      }
      if (skipping_to_sync_ && message->type != kSync) continue;
    }
    try {
      channel_.out.encoding().Use(session_->client_encoding());
      message ? Dispatch(*message) : delivery_ ? ContinueDelivery() : ContinueScript();
    } catch (...) {
      const Error error = CurrentError();
      // A driver or a pooler would go on as if its control statement had run.
      if (!is_work && error.code().starts_with("53")) throw;
      Fail(error);
    }
  }
  return Next::kAdvance;
}

bool Conversation::NextIsWork() try {
  if (delivery_) return true;
  if (script_) {
    const bool has_ended = script_->next == script_->statements.size();
    return has_ended ? runner_.SyncIsWork() : !runner_.IsQuick(script_->statements[script_->next]);
  }
  if (const auto message = channel_.in.Peek(kMaxMessageBytes)) return IsWork(*message);
  // The rest of a long message waits in the socket until there is a thread for it.
  return !channel_.in.empty() && channel_.in.capacity() > kIdleBufferBytes;
} catch (const Error&) {
  return false;  // The step will say what is wrong with the message.
}

bool Conversation::IsWork(const Message& message) {
  if (!owed_.empty()) return true;
  if (message.type == kSync) return runner_.SyncIsWork();
  if (skipping_to_sync_) return false;
  pgtypes::FieldReader reader(message.body);
  const auto of_statement = [&](const std::shared_ptr<Prepared>& prepared) {
    if (!prepared) return false;
    if (prepared->statement) return !runner_.IsQuick(*prepared->statement);
    return prepared->text && !LooksLikeControl(*prepared->text);
  };
  const auto of_name = [&](bool is_portal) {
    if (!is_portal) return of_statement(runner_.statements().Find(ReadText(reader)));
    const std::shared_ptr<Portal> portal = runner_.portals().Find(ReadText(reader));
    return portal && of_statement(portal->prepared);
  };
  switch (message.type) {
    case kQuery:
      return !LooksLikeControl(reader.Rest());
    case kParse:
      ReadText(reader);
      return !LooksLikeControl(reader.Rest());
    case kBind:
      ReadText(reader);
      return of_name(/*is_portal=*/false);
    case kDescribe:
      return of_name(/*is_portal=*/reader.Bytes(1) == "P");
    case kExecute:
      return of_name(/*is_portal=*/true);
    default:
      return false;
  }
}

void Conversation::NoteIfAllAnswered() {
  if (delivery_ || script_ || !owed_.empty() || !channel_.in.empty()) return;
  interrupt_.NoteAllAnswered();
  session_->NoteWaitForThread(0s, {});
}

// Returns false if an error was sent instead. The message is then skipped like any that follows an error.
bool Conversation::SettleAnswersBefore(const Message& message) try {
  if (!owed_.IsInterruptedBy(message)) return true;
  if (const auto& name = owed_.statement_name()) GetParsed(*name);
  owed_.Settle();
  return true;
} catch (...) {
  Fail(CurrentError());
  return false;
}

Claim Conversation::ClaimForNext() { return session_->ClaimFor(LoneText()); }

bool Conversation::NextIsLoneScan() try {
  const std::vector<sql::Statement> statements = sql::Parse(LoneText(), runner_.dialect());
  const auto* query = statements.size() == 1 ? std::get_if<sql::Query>(&statements.front().body) : nullptr;
  return query && query->may_scan;
} catch (const std::exception&) {
  return false;  // The conversation will say what is wrong with it.
}

std::string Conversation::LoneText() {
  const bool is_between_requests = !script_ && !delivery_ && !skipping_to_sync_ && !holds_pin() && owed_.empty();
  auto query = is_between_requests ? FindLoneQuery(channel_.in, channel_.out.encoding()) : std::nullopt;
  return query ? TextOf(*std::move(query)) : "";
}

std::string Conversation::TextOf(LoneQuery query) {
  if (query.text) return *std::move(query.text);
  const std::shared_ptr<Prepared> prepared = runner_.statements().Find(query.statement_name);
  if (!prepared) return "";
  return prepared->statement ? prepared->statement->text : prepared->text.value_or("");
}

// The error answers the first message, and the others are skipped up to their Sync, as after any error.
bool Conversation::TryRefuseNext(const Error& reason) {
  LoneQuery query = FindLoneQuery(channel_.in, channel_.out.encoding()).value();
  // A driver takes it for granted that the name exists from now on.
  if (query.text && !query.statement_name.empty()) return false;
  const bool is_simple = channel_.in.NextIs(kQuery);
  if (is_simple) BeginScript();
  if (query.text) runner_.statements().Remove("");
  session_->NoteRefusal(TextOf(std::move(query)), reason);
  while (!channel_.in.empty()) channel_.in.Take(kMaxMessageBytes);
  Fail(reason);
  if (!is_simple) Sync();
  return true;
}

void Conversation::Dispatch(const Message& message) {
  pgtypes::FieldReader reader(message.body);
  switch (message.type) {
    case kQuery:
      return WithinMemory(reader, [&] { OnQuery(reader); });
    case kParse:
      return OnParse(reader);
    case kBind:
      return OnBind(reader);
    case kDescribe:
      return OnDescribe(reader);
    case kExecute:
      return OnExecute(reader);
    case kClose:
      return OnClose(reader);
    case kSync:
      return Sync();
    case kFlush:
      flush_ = true;
      return;
    case kFunctionCall:
      script_.emplace();  // Like a simple query, it is answered without a Sync.
      throw Error(sqlstate::kNotSupported, "the function call protocol is not supported");
    default:
      return;  // What is left of a COPY that failed.
  }
}

void Conversation::BeginScript() {
  script_.emplace();
  runner_.statements().Remove("");
  runner_.portals().Remove("");
}

void Conversation::OnQuery(pgtypes::FieldReader& reader) {
  BeginScript();
  script_->text = ReadText(reader);
  reader.ExpectEnd();
  script_->statements = sql::Parse(script_->text, runner_.dialect());
  if (script_->statements.empty()) channel_.out.Send(Signal::kEmptyQuery);
}

void Conversation::OnParse(pgtypes::FieldReader& reader) {
  const std::string name = ReadText(reader);
  if (name.empty()) runner_.statements().Remove(name);
  std::string text;
  WithinMemory(reader, [&] { text = ReadText(reader); });
  auto prepared = std::make_shared<Prepared>(Prepared{.named = !name.empty(), .dialect = runner_.dialect()});
  prepared->declared_types.resize(reader.Int<uint16_t>());
  for (pgtypes::TypeOid& type : prepared->declared_types) {
    type = reader.Int<pgtypes::TypeOid>();
    if (type == pgtypes::kOpenNumber) type = pgtypes::oid::kOpen;
  }
  reader.ExpectEnd();

  std::vector<sql::Statement> statements;
  const memory::Account tree(std::make_shared<Cancellation>());
  tree.Charging([&] { statements = sql::Parse(text, prepared->dialect); });
  if (statements.size() > 1) {
    throw Error(sqlstate::kSyntaxError, "cannot insert multiple commands into a prepared statement");
  }
  if (!statements.empty()) prepared->statement = std::move(statements.front());
  runner_.RefuseInFailedTransaction(*prepared);
  if (prepared->statement) sql::RefuseUnusedParameters(*prepared->statement, prepared->declared_types);
  const bool waits_for_check = OwedAnswers::WaitsForCheck(*prepared);
  prepared->tree_bytes = tree.bytes();
  if (!name.empty()) {
    KeepWithinMemory(*prepared, std::move(text), tree.bytes(), runner_.statements().bytes());
  } else if (!KeepUnnamedTree(*prepared, std::move(text), tree.bytes())) {
    parsed_again_.push_back(prepared);
  }
  runner_.statements().Add(name, std::move(prepared));
  waits_for_check ? owed_.OweParse(name) : channel_.out.Send(Signal::kParseComplete);
}

std::shared_ptr<Prepared> Conversation::GetParsed(const std::string& name) {
  std::shared_ptr<Prepared> prepared = runner_.statements().Get(name);
  if (prepared->statement || !prepared->text) return prepared;
  DropUnusedTrees();
  prepared->statement = std::move(sql::Parse(*prepared->text, prepared->dialect).front());
  parsed_again_.push_back(prepared);
  return prepared;
}

void Conversation::DropUnusedTrees() {
  std::erase_if(parsed_again_, [this](const std::weak_ptr<Prepared>& weak) {
    const std::shared_ptr<Prepared> prepared = weak.lock();
    if (!prepared) return true;
    bool is_used = false;
    runner_.portals().ForEach([&](const Portal& portal) { is_used |= portal.prepared == prepared; });
    if (is_used) return false;
    prepared->statement.reset();
    return true;
  });
}

// What is unnamed cannot be refused when it comes, and nearly no client comes back to it once it has run.
void Conversation::DropUnnamedWithoutRoom() {
  const std::shared_ptr<Portal> portal = runner_.portals().Find("");
  const bool has_ended = portal && portal->started && (!portal->rows || portal->has_given_all_rows);
  if (has_ended && !KeepUnnamed(*portal)) runner_.portals().Remove("");
  const std::shared_ptr<Prepared> prepared = runner_.statements().Find("");
  if (prepared && prepared->has_run && !KeepUnnamedText(*prepared)) runner_.statements().Remove("");
}

void Conversation::KeepWhileIdle() {
  const auto keep = [this] {
    idle_share_.reset();
    idle_share_ = KeepUnfinished(runner_.statements().Find("").get(), runner_.portals().Find("").get());
    return idle_share_.has_value();
  };
  if (keep()) return;
  DropUnusedTrees();
  if (!keep())
    throw Error(sqlstate::kOutOfMemory, "this coordinator's clients have left too many statements unfinished");
}

void Conversation::OnBind(pgtypes::FieldReader& reader) {
  const std::string name = ReadText(reader);
  auto portal = std::make_shared<Portal>(Portal{.prepared = GetParsed(ReadText(reader))});
  const Prepared& prepared = *portal->prepared;
  const std::vector<pgtypes::Format> formats = ReadFormats(reader);
  const size_t count = reader.Int<uint16_t>();
  const size_t needed =
      std::max(prepared.declared_types.size(), prepared.statement ? sql::CountParameters(*prepared.statement) : 0);
  if (count != needed) {
    throw Error(sqlstate::kProtocolViolation, "{} parameters were given to a statement that has {}", count, needed);
  }
  runner_.RefuseInFailedTransaction(prepared);
  for (const pgtypes::Format format : ExpandFormats(formats, count)) {
    const size_t index = portal->parameters.size();
    const pgtypes::TypeOid type =
        index < prepared.declared_types.size() ? prepared.declared_types[index] : pgtypes::oid::kOpen;
    portal->parameters.push_back({type, format});
  }
  WithinMemory(reader, [&] {
    for (pgtypes::Parameter& parameter : portal->parameters) parameter.bytes = reader.Sized();
  });
  portal->formats = ReadFormats(reader);
  reader.ExpectEnd();
  // An explicit request for text, which FETCH must not take for none.
  if (portal->formats.empty()) portal->formats = {pgtypes::Format::kText};
  TypeOpenParameters(*portal);
  for (pgtypes::Parameter& parameter : portal->parameters) {
    channel_.out.encoding().Decode(parameter);
    if (parameter.bytes && parameter.format == pgtypes::Format::kText) pgtypes::CheckText(*parameter.bytes);
  }
  runner_.AddPortal(name, portal);
  OwedAnswers::WaitsForCheck(prepared) ? owed_.OweBind(name) : channel_.out.Send(Signal::kBindComplete);
}

// Binary bytes mean nothing without a type: an open one is the type that the client was told, or would be told.
void Conversation::TypeOpenParameters(Portal& portal) {
  const Prepared& prepared = *portal.prepared;
  std::optional<std::vector<pgtypes::TypeOid>> types;
  for (size_t i = 0; i < portal.parameters.size(); ++i) {
    pgtypes::Parameter& parameter = portal.parameters[i];
    if (!pgtypes::oid::IsOpen(parameter.type)) continue;
    if (prepared.promised && i < prepared.promised->parameters.size()) {
      parameter.described = prepared.promised->parameters[i];
    }
    if (parameter.format == pgtypes::Format::kText || !parameter.bytes) continue;
    if (!types && prepared.promised) types = prepared.promised->parameters;
    const auto describe = [&] { types = runner_.Describe(prepared, prepared.declared_types).parameters; };
    if (!types) owed_.WhileDescribing(describe, /*binds=*/true);
    if (i >= types->size()) continue;
    parameter.described = (*types)[i];
    parameter.type = pgtypes::BaseTypeOf(parameter.described);
  }
}

void Conversation::OnDescribe(pgtypes::FieldReader& reader) {
  const Target target = ReadTarget(reader, channel_.out.encoding());
  if (target.is_portal) return DescribePortal(target.name);
  owed_.WhileDescribing([&] { DescribeStatement(*GetParsed(target.name)); }, channel_.in.NextIs(kBind));
}

void Conversation::DescribeStatement(Prepared& prepared) {
  pgtypes::Description description = runner_.Describe(prepared, prepared.declared_types);
  if (prepared.named && prepared.promised && prepared.promised->parameters != description.parameters) {
    // As in PostgreSQL, its parameters keep the types that were told first. Other clients of a pooler still send those.
    prepared.declared_types.resize(description.parameters.size());
    for (auto [declared, first, now] :
         std::views::zip(prepared.declared_types, prepared.promised->parameters, description.parameters)) {
      if (first != now) declared = pgtypes::BaseTypeOf(first);
    }
    description = runner_.Describe(prepared, prepared.declared_types);
  }
  prepared.has_changed_columns |=
      prepared.named && prepared.promised && Differ(prepared.promised->columns, description.columns);
  prepared.has_changed_columns |= prepared.named && Differ(prepared.portal_columns, description.columns);
  prepared.described_in_turn = turn_;
  prepared.promised = std::move(description);
  prepared.portal_columns.reset();
  channel_.out.ParameterDescription(prepared.promised->parameters);
  SendColumns(prepared.promised->columns, {});
}

// Most drivers describe every portal just before they run it. Running it first saves planning it twice.
void Conversation::DescribePortal(const std::string& name) {
  auto portal = runner_.portals().Get(name);
  if (portal->started) return SendPortalColumns(*portal, ColumnsOf(*portal));
  if (portal->prepared->As<sql::CopyIn>()) return channel_.out.Send(Signal::kNoData);
  if (const auto limit = TakeExecuteOf(name)) {
    portal->describes_itself = true;
    owed_.WhileStarting([&] { Start(*portal); });
    SendPortalColumns(*portal, ColumnsOf(*portal));
    return BeginDelivery(std::move(portal), *limit);
  }
  owed_.WhileDescribing([&] { DescribeWaitingPortal(*portal); }, /*binds=*/true);
}

void Conversation::DescribeWaitingPortal(Portal& portal) {
  std::vector<pgtypes::TypeOid> types(portal.parameters.size());
  std::ranges::transform(portal.parameters, types.begin(), pgtypes::DeclaredTypeOf);
  portal.promised = runner_.Describe(*portal.prepared, types);
  for (auto [parameter, type] : std::views::zip(portal.parameters, portal.promised->parameters)) {
    if (portal.promised->columns && pgtypes::oid::IsOpen(parameter.type)) parameter.described = type;
  }
  SendPortalColumns(portal, portal.promised->columns);
}

void Conversation::SendPortalColumns(const Portal& portal, std::optional<std::vector<pgtypes::ResultColumn>> columns) {
  // A decimal's scale may follow a parameter, whose next value must not break the promise.
  if (columns && portal.prepared->named && !portal.parameters.empty()) {
    for (pgtypes::ResultColumn& column : *columns) column.modifier = -1;
  }
  SendColumns(columns, portal.formats);
  // A cursor's portal shares the statement that declared it, which gives no rows.
  Prepared& prepared = *portal.prepared;
  if (prepared.As<sql::DeclareCursor>()) return;
  prepared.has_changed_columns |= prepared.named && Differ(prepared.portal_columns, columns);
  prepared.portal_columns = std::move(columns);
  prepared.portal_described_in_turn = turn_;
}

void Conversation::RefuseIfColumnsAreInDoubt(const Portal& portal) const {
  const Prepared& prepared = *portal.prepared;
  const bool is_known =
      portal.promised || std::max(prepared.described_in_turn, prepared.portal_described_in_turn) == turn_;
  if (prepared.has_changed_columns && !is_known && !portal.with_hold) throw pgtypes::ChangedResult();
}

// If the next message executes this portal, takes it and returns its row limit.
std::optional<uint64_t> Conversation::TakeExecuteOf(const std::string& name) {
  const auto next = channel_.in.Peek(kMaxMessageBytes);
  if (!next || next->type != kExecute) return std::nullopt;
  pgtypes::FieldReader reader(next->body);
  if (ReadText(reader) != name) return std::nullopt;
  channel_.in.Take(kMaxMessageBytes);
  return ReadRowLimit(reader);
}

void Conversation::SendColumns(const std::optional<std::vector<pgtypes::ResultColumn>>& columns,
                               std::vector<pgtypes::Format> formats) {
  if (!columns) return channel_.out.Send(Signal::kNoData);
  channel_.out.RowDescription(*columns, ExpandFormats(std::move(formats), columns->size()));
}

void Conversation::OnExecute(pgtypes::FieldReader& reader) {
  const std::string name = ReadText(reader);
  const uint64_t limit = ReadRowLimit(reader);
  if (const auto found = runner_.portals().Find(name); !found || found->started) runner_.RefuseInFailedTransaction();
  auto portal = runner_.portals().Get(name);
  portal->RefuseIfFailed(name);
  owed_.WhileStarting([&] {
    RefuseIfColumnsAreInDoubt(*portal);
    if (!portal->started) {
      Start(*portal);
    } else if (portal->rows) {
      StatementRunner::BeginPart(*portal);
    } else if (portal->prepared->statement) {
      throw Error(sqlstate::kUndefinedCursor, "portal \"{}\" has already run", name);
    }
  });
  BeginDelivery(std::move(portal), limit);
}

void Conversation::Start(Portal& portal) {
  // A Sync that comes before the data of a COPY ends nothing: the client sent it without knowing what would be asked.
  const auto* copy = portal.prepared->As<sql::CopyIn>();
  const bool awaits_data = copy && !copy->location;
  runner_.Start(portal, !awaits_data && channel_.in.NextIs(kSync));
}

void Conversation::OnClose(pgtypes::FieldReader& reader) {
  const Target target = ReadTarget(reader, channel_.out.encoding());
  target.is_portal ? runner_.portals().Remove(target.name) : runner_.statements().Remove(target.name);
  channel_.out.Send(Signal::kCloseComplete);
}

void Conversation::ContinueScript() {
  if (script_->next == script_->statements.size()) return Sync();
  if (script_->statements[script_->next].dialect != runner_.dialect()) {
    auto rest = sql::Parse(sql::TextAfterStatements(script_->text, script_->next), runner_.dialect());
    script_->statements.resize(script_->next);
    script_->statements.append_range(std::move(rest));
    return;
  }
  auto prepared = std::make_shared<Prepared>(Prepared{.statement = std::move(script_->statements[script_->next++])});
  auto portal = std::make_shared<Portal>(Portal{.prepared = std::move(prepared)});
  runner_.Start(*portal, script_->next == script_->statements.size());
  const size_t begin = channel_.out.unsent().size();
  if (const auto columns = ColumnsOf(*portal)) SendColumns(columns, portal->formats);
  BeginDelivery(portal, kAllRows);
  if (delivery_ && portal->prepared->As<sql::Fetch>()) CompleteBeforeSending(begin);
}

// The delivery's messages start at `begin` in the unsent bytes. If it fails, none of them is sent.
void Conversation::CompleteBeforeSending(size_t begin) {
  const absl::Cleanup take_back = [&] { channel_.out.KeepUnsent(begin); };
  const auto answer = [&] { return channel_.out.unsent().substr(begin); };
  held_.emplace(channel_.spool_folders);
  while (!delivery_->is_complete) {
    if (answer().size() >= kHeldFetchMemoryBytes) {
      if (!held_->TryAdd(answer())) break;
      channel_.out.KeepUnsent(begin);
    }
    interrupt_.BeginWork();
    AddRows();
  }
  held_->End(answer());
}

void Conversation::BeginDelivery(std::shared_ptr<Portal> portal, uint64_t limit) {
  if (!portal->prepared->statement) return channel_.out.Send(Signal::kEmptyQuery);
  if (!portal->rows) {
    held_tag_ = portal->tag;
    if (script_ || !CountsRows(*portal->prepared) || session_->status() != TransactionStatus::kIdle) SendHeldTag();
    return;
  }
  if (portal->prepared->As<sql::CopyOut>()) limit = kAllRows;
  std::vector<pgtypes::Format> formats = ExpandFormats(portal->formats, portal->rows->columns().size());
  delivery_ = {std::move(portal), std::move(formats), limit};
}

void Conversation::ContinueDelivery() {
  // A FETCH that has succeeded is sent whole.
  if (!held_ || !delivery_->is_complete) interrupt_.BeginWork();
  held_ ? channel_.out.PutBack(held_->Take()) : AddRows();
  if (held_ && held_->empty()) held_.reset();
  if (!held_ && delivery_->is_complete) delivery_.reset();
}

void Conversation::AddRows() {
  auto& [portal, formats, limit, sent, is_complete] = *delivery_;
  const uint64_t wanted = std::min(limit - sent, portal->rows_allowed);
  const size_t count = wanted == 0 ? 0 : channel_.out.DataRows(*portal->rows, wanted, formats);
  sent += count;
  portal->rows_allowed -= count;
  if (sent == limit) {
    channel_.out.Send(Signal::kPortalSuspended);
  } else if (count == 0) {
    const bool counted = portal->tag == "SELECT" || portal->tag == "FETCH" || portal->tag == "COPY";
    channel_.out.CommandComplete(counted ? fmt::format("{} {}", portal->tag, sent) : portal->tag);
  }
  is_complete = sent == limit || count == 0;
  portal->has_given_all_rows = is_complete && sent != limit;
  if (is_complete) runner_.EndPart();
}

void Conversation::Fail(const Error& error) {
  interrupt_.EndRequest();
  const pgtypes::Rows* being_sent = delivery_ ? delivery_->portal->rows.get() : nullptr;
  delivery_.reset();
  held_.reset();
  owed_.Pay();
  runner_.Fail(error, being_sent);
  channel_.out.ErrorResponse(error);
  skipping_to_sync_ = true;
  flush_ = true;
  if (script_) Sync();
}

void Conversation::SendHeldTag() {
  if (const auto tag = std::exchange(held_tag_, std::nullopt)) channel_.out.CommandComplete(*tag);
}

void Conversation::Sync() {
  script_.reset();
  try {
    runner_.Sync(held_tag_ ? &*held_tag_ : nullptr);
    SendHeldTag();
  } catch (...) {
    SendHeldTag();
    Fail(CurrentError());
  }
  DropUnnamedWithoutRoom();
  DropUnusedTrees();
  SendReady();
}

void Conversation::SendReady() {
  interrupt_.EndRequest();
  NoteIfAllAnswered();
  channel_.out.encoding().Use(session_->client_encoding());
  for (const auto& [name, value] : session_->TakeChangedSettings()) channel_.out.ParameterStatus(name, value);
  channel_.out.ReadyForQuery(session_->status());
  if (session_->status() == TransactionStatus::kIdle) ++turn_;
  skipping_to_sync_ = false;
  flush_ = true;
}

}  // namespace varve::pgwire
