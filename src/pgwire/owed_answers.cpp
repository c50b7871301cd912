#include "pgwire/owed_answers.h"

#include <algorithm>
#include <array>

#include "base/cause.h"
#include "pgtypes/bytes.h"
#include "pgtypes/changed_result.h"
#include "pgwire/message_types.h"
#include "sql/parse/statement_facts.h"

namespace varve::pgwire {
namespace {

// With values in the places of its parameters, a statement may be accepted that cannot be described without them.
bool FailsWithAnyValues(const Error& fault, const Prepared& prepared) {
  constexpr std::array kMissingNames = {sqlstate::kUndefinedTable, sqlstate::kUndefinedColumn,
                                        sqlstate::kUndefinedSchema};
  const sql::Statement& statement = prepared.statement.value();
  if (sql::CountParameters(statement) == 0) return true;
  return std::ranges::contains(kMissingNames, fault.code()) && !sql::MayTakeNamesFromParameters(*QueryOf(statement));
}

}  // namespace

bool OwedAnswers::WaitsForCheck(const Prepared& prepared) {
  // PostgreSQL does not look into a COPY before it runs.
  return prepared.statement && sql::QueryOf(*prepared.statement) && !prepared.As<sql::CopyOut>();
}

bool OwedAnswers::IsInterruptedBy(const Message& message) const {
  if (empty()) return false;
  pgtypes::FieldReader reader(message.body);
  const auto read_name = [&] { return out_.encoding().ReadText(reader); };
  switch (message.type) {
    case kBind:
      read_name();
      return owed_.portal || read_name() != owed_.statement;
    case kDescribe: {
      const bool is_portal = reader.Bytes(1) == "P";
      return is_portal != owed_.portal.has_value() || read_name() != (is_portal ? owed_.portal : owed_.statement);
    }
    case kExecute:
      return read_name() != owed_.portal;
    default:
      return message.type != kTerminate;
  }
}

void OwedAnswers::Settle() {
  const std::shared_ptr<Prepared> prepared = FindStatement();
  const bool is_bound = owed_.portal.has_value();
  const auto check = [&] {
    const auto [fault, columns] = runner_.CheckStatement(*prepared);
    if (fault && FailsWithAnyValues(*fault, *prepared)) throw Error(*fault);
    if (is_bound && prepared->promised && Differ(prepared->promised->columns, columns)) throw pgtypes::ChangedResult();
  };
  WhileDescribing(check, is_bound);
}

// A client that binds without waiting counts on the name, unless its text is wrong. One that only prepares takes any
// error to mean that the name is free.
void OwedAnswers::WhileDescribing(absl::FunctionRef<void()> describe, bool binds) {
  Around(describe, [&](const Error& error) { return binds && !MayBeFaultOfText(error) ? Step::kBind : Step::kParse; });
}

void OwedAnswers::WhileStarting(absl::FunctionRef<void()> start) {
  const std::shared_ptr<Prepared> prepared = FindStatement();
  Around(start, [&](const Error& error) { return Blame(error, *prepared); });
}

void OwedAnswers::Pay() {
  const Owed owed = std::exchange(owed_, {});
  if (owed.statement) out_.Send(Signal::kParseComplete);
  if (owed.portal) out_.Send(Signal::kBindComplete);
}

void OwedAnswers::Around(absl::FunctionRef<void()> work, absl::FunctionRef<Step(const Error&)> blame) {
  if (empty()) return work();
  const Owed owed = owed_;
  const size_t begin = out_.unsent().size();
  Pay();
  try {
    work();
    if (owed.portal) runner_.KeepSnapshotFor(*owed.portal);
  } catch (...) {
    const Step step = blame(CurrentError());
    if (step == Step::kExecute) throw;
    out_.KeepUnsent(begin);
    if (owed.portal) runner_.portals().Remove(*owed.portal);
    if (owed.statement) {
      step == Step::kParse ? runner_.statements().Remove(*owed.statement) : out_.Send(Signal::kParseComplete);
    }
    throw;
  }
}

// The same SQLSTATE can come of the text or of a row. Only a statement that has failed pays for finding out which.
OwedAnswers::Step OwedAnswers::Blame(const Error& error, const Prepared& prepared) try {
  if (error.cause() == Cause::kChangedResult || error.cause() == Cause::kBadParameter) return Step::kBind;
  if (!MayBeFaultOfText(error)) return Step::kExecute;
  const std::optional<Error> fault = runner_.CheckStatement(prepared).fault;
  return fault && fault->code() == error.code() ? Step::kParse : Step::kExecute;
} catch (const Error&) {
  return Step::kExecute;  // The client must hear of the first error.
}

std::shared_ptr<Prepared> OwedAnswers::FindStatement() {
  if (owed_.portal) return runner_.portals().Get(*owed_.portal)->prepared;
  return owed_.statement ? runner_.statements().Get(*owed_.statement) : nullptr;
}

}  // namespace varve::pgwire
