#include "coordinator/transaction/temporary_schemas.h"

#include <algorithm>
#include <set>

#include "catalog/names.h"
#include "coordinator/settings/option_values.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/transaction/transaction.h"
#include "placement/new_member.h"

namespace varve::coordinator {
namespace {

constexpr const char* kUser = "cleanup";
// A coordinator that is only paused or cut off keeps its sessions' tables this long.
constexpr Duration kLongestAbsence = 10min;
constexpr Duration kAbsenceStep = 15s;
// Every replica stands still while it applies a commit. The rest go in the next rounds.
constexpr size_t kMostDropsAtOnce = 10'000;

std::string PrefixOf(uint64_t incarnation) { return fmt::format("{}_{:x}_", catalog::kTemporarySchema, incarnation); }

std::string PrefixOf(const std::string& schema) { return schema.substr(0, schema.rfind('_') + 1); }

Duration RecordedAbsence(const catalog::TableDefinition& schema) {
  const auto& comments = schema.options.comments();
  return std::chrono::seconds(comments.empty() ? 0 : AsCount(comments[0].text()).value_or(0));
}

catalog::pb::Operation RecordAbsence(const catalog::TableDefinition& schema, Duration absence) {
  catalog::pb::Operation operation = NewOperation(schema, "COMMENT");
  operation.mutable_set_comment()->set_text(absence > 0s ? std::to_string(absence / 1s) : "");
  return operation;
}

}  // namespace

TemporarySchemas::Name TemporarySchemas::NewName() {
  const std::lock_guard lock(mutex_);
  std::erase_if(own_, [](const auto& entry) { return entry.second.expired(); });
  auto name = std::make_shared<const std::string>(fmt::format("{}{}", PrefixOf(incarnation_), ++last_number_));
  own_.emplace(*name, name);
  return name;
}

bool TemporarySchemas::IsUnused(const std::string& own_schema) {
  const std::lock_guard lock(mutex_);
  const auto found = own_.find(own_schema);
  return found == own_.end() || found->second.expired();
}

std::vector<catalog::pb::Operation> TemporarySchemas::Sweep(const std::vector<catalog::TableDefinition>& objects,
                                                            const placement::Roster& roster, Instant now) {
  std::set<std::string> present = {PrefixOf(incarnation_)};
  for (const placement::pb::Member& member : roster.members)
    present.insert(PrefixOf(placement::UniqueIncarnation(member)));
  std::vector<catalog::pb::Operation> operations;
  std::map<std::string, const catalog::TableDefinition*> records;  // The highest of each missing coordinator.
  for (const catalog::TableDefinition& schema : objects) {
    if (schema.kind != catalog::pb::SCHEMA || !catalog::IsTemporary(schema.name.schema)) continue;
    if (const std::string prefix = PrefixOf(schema.name.schema); !present.contains(prefix)) {
      const auto*& record = records[prefix];
      if (!record || RecordedAbsence(schema) > RecordedAbsence(*record)) record = &schema;
    } else if (RecordedAbsence(schema) > 0s) {
      operations.push_back(RecordAbsence(schema, 0s));
    }
  }

  std::set<std::string> lost;
  std::map<std::string, Absence> absences;
  for (const auto& [prefix, record] : records) {
    const auto known = absences_.find(prefix);
    const Duration recorded = RecordedAbsence(*record);
    const bool is_same = known != absences_.end() && known->second.recorded == recorded;
    const bool is_own = known != absences_.end() && recorded > 0s && known->second.noted == recorded;
    Absence& absence = absences[prefix] = {recorded, now};
    if (is_same) absence = known->second;
    if (is_own) absence.since = known->second.since + (recorded - known->second.recorded);
    const auto seen = std::chrono::floor<std::chrono::seconds>(now - absence.since);
    if (recorded + seen > kLongestAbsence && seen >= kAbsenceStep) {
      lost.insert(prefix);
    } else if (recorded + seen >= std::max(recorded, absence.noted) + kAbsenceStep) {
      absence.noted = recorded + seen;
      operations.push_back(RecordAbsence(*record, absence.noted));
    }
  }
  absences_ = std::move(absences);

  std::map<std::string, bool> abandoned;  // Decided once for a schema and its tables: its session may end meanwhile.
  for (const bool schemas : {false, true}) {
    for (const catalog::TableDefinition& object : objects) {
      const std::string& schema = object.name.schema;
      if (!catalog::IsTemporary(schema) || (object.kind == catalog::pb::SCHEMA) != schemas) continue;
      const std::string prefix = PrefixOf(schema);
      const bool is_abandoned = prefix == PrefixOf(incarnation_) ? IsUnused(schema) : lost.contains(prefix);
      if (abandoned.try_emplace(schema, is_abandoned).first->second) operations.push_back(Drop(object));
    }
  }
  operations.resize(std::min(operations.size(), kMostDropsAtOnce));
  return operations;
}

void TemporarySchemas::DropAbandoned(meta::Client& meta, const placement::Roster& roster, const Cancellation& cancel) {
  Transaction transaction(meta, meta.Pin(kUser, meta::PinScope::kTablesRead, cancel));
  auto operations = Sweep(transaction.committed().ListObjects(transaction.version()), roster, Now());
  if (operations.empty()) return;
  transaction.Stage(std::move(operations));
  transaction.Commit(kUser, {}, cancel);
}

}  // namespace varve::coordinator
