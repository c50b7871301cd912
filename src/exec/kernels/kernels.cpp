#include "exec/kernels/kernels.h"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <list>
#include <mutex>

#include "base/memory/nursery.h"
#include "base/waiting.h"
#include "embedded/instance.h"
#include "exec/fragment/table_reader.h"
#include "exec/kernels/filters/key_filters.h"
#include "exec/kernels/group_operator.h"
#include "exec/kernels/group_tally.h"
#include "exec/kernels/lower_part.h"
#include "exec/kernels/output.h"
#include "exec/kernels/sides.h"
#include "exec/kernels/top_rows.h"
#include "exec/kernels/unit_groups.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/fragment/whole_scan.h"
#include "sql/kernels/choice.h"

namespace varve::exec::kernels {
namespace {

using sql::kernels::Relation;
using sql::kernels::Step;

// Vocabularies and their numbers take at most this part of the memory for operators.
constexpr size_t kVocabularyShare = 4;

class OneUnit : public columns::UnitSource {
 public:
  explicit OneUnit(std::optional<columns::Unit> unit) : unit_(std::move(unit)) {}
  std::optional<columns::Unit> Next() override { return std::exchange(unit_, std::nullopt); }

 private:
  std::optional<columns::Unit> unit_;
};

// The scanned columns that only the scan's own filters look at.
std::vector<size_t> FilterOnlyColumns(const sql::kernels::Pipeline& pipeline) {
  std::vector<size_t> columns;
  for (const Step& step : pipeline.relations[0].steps) {
    if (step.pushed == nullptr) continue;
    for (const sql::kernels::Slot slot : sql::kernels::SlotsOf(*step.filter)) columns.push_back(slot.column);
  }
  const auto note_read = [&](const sql::ExpressionPtr& expression) {
    for (const sql::kernels::Slot slot : sql::kernels::SlotsOf(*expression)) {
      if (slot.relation == 0) std::erase(columns, slot.column);
    }
  };
  std::ranges::for_each(pipeline.outputs, note_read);
  std::ranges::for_each(pipeline.aggregates, note_read);
  std::ranges::for_each(pipeline.orders, note_read, &duckdb::BoundOrderByNode::expression);
  for (const Relation& relation : pipeline.relations) {
    std::ranges::for_each(relation.probe_keys, note_read);
    if (relation.pair_test) note_read(relation.pair_test);
    if (relation.band_value) note_read(relation.band_value);
    for (const Step& step : relation.steps) {
      if (step.filter && step.pushed == nullptr) note_read(step.filter);
    }
  }
  return columns;
}

class Fragment : public OpenFragment {
 public:
  Fragment(RunnerSetup setup, Dimensions& dimensions, Vocabularies& vocabularies, IdleConnections& connections,
           Kernels::OpenGeneral open_general)
      : setup_(std::move(setup)),
        dimensions_(dimensions),
        vocabularies_(vocabularies),
        open_general_(std::move(open_general)),
        connection_(connections.Take().release(), [this, &connections](duckdb::Connection* taken) {
          std::unique_ptr<duckdb::Connection> connection(taken);
          connection->context->registered_state->Remove(ScanEnvironment::kKey);
          if (!runs_subplans_) connections.GiveBack(std::move(connection));
        }) {}

  const RunnerSetup& setup() const { return setup_; }

  // False if it needs the general path.
  bool Prepare() {
    context().registered_state->Insert(ScanEnvironment::kKey,
                                       duckdb::make_shared_ptr<ScanEnvironment>(setup_.scanner, setup_.reads));
    sql::kernels::Choice choice = Decode();
    if (!choice.pipeline) return false;
    pipeline_ = std::move(*choice.pipeline);
    depth_ = choice.depth;
    if (sql::AreShortCutsTested()) std::ranges::for_each(sql::kernels::ShortCutsIn(pipeline_), sql::NoteTaken);
    if (!reads_partitions()) SetRequest(ScanFilters());
    if (setup_.plan.has_whole_scan()) pipeline_.shortlist = sql::ShortlistOf(context(), setup_.plan.whole_scan());
    for (const Relation& relation : pipeline_.relations | std::views::drop(1)) {
      if (relation.subplan != nullptr)
        sql::PushJoinFiltersDown(*duckdb::Binder::CreateBinder(context()), **relation.subplan);
      runs_subplans_ |= relation.subplan != nullptr;
      if (relation.scan == nullptr || dimensions_.Prefetch(relation, setup_.reads)) joins_first_ = false;
    }
    return true;
  }

  std::string Run(columns::UnitSource& units) override { return RunInPieces(units, nullptr); }

  std::string RunInPieces(columns::UnitSource& units, sql::Overflow* overflow) override {
    return embedded::IntoDuckDb([&] {
      JoinOnce();
      if (reads_partitions()) return RunPartition(units.Next(), overflow);
      if (general_) return general_->RunInPieces(units, overflow);
      if (groups_by_unit()) return GroupUnitByUnit(tallies_.value(), setup_.scanner, setup_.reads, *NewCursor(), units);
      if (const std::unique_ptr<Tally> tally = NewTally()) {
        tally->Add(units);
        return tally->Finish(false);
      }
      Output output(context(), pipeline_, setup_.plan, setup_.shuffles.get(), overflow);
      const std::unique_ptr<Cursor> cursor = NewCursor();
      duckdb::DataChunk chunk;
      chunk.InitializeEmpty(pipeline_.types());
      while (!output.IsFull() && cursor->Start(units.Next())) {
        cursor->selector().Finish([&](const Batch& batch) {
          cursor->Show(batch, chunk);
          output.Append(chunk);
        });
      }
      return output.Finish();
    });
  }

  std::unique_ptr<Tally> NewTally() override {
    return embedded::IntoDuckDb([&] {
      JoinOnce();
      return tallies_ && !groups_by_unit()
                 ? (pipeline_.aggregates_rows ? NewGroupTally : NewTopRows)(*tallies_, NewCursor())
                 : nullptr;
    });
  }

  Duration least_work_of_run() const override { return tallies_ ? WorkThatRepaysTally(*tallies_) : 0s; }

  void Prefetch(const columns::Unit& unit) override {
    embedded::IntoDuckDb([&] {
      if (const scan::ScanRequest* request = RequestAhead()) setup_.scanner.Prefetch(*request, unit);
    });
  }

  std::vector<uint8_t> FindEmpty(std::span<const columns::Unit> units) override {
    return embedded::IntoDuckDb([&] {
      const scan::ScanRequest* request = RequestAhead();
      return request ? setup_.scanner.FindEmpty(*request, units) : std::vector<uint8_t>(units.size(), matches_nothing_);
    });
  }

 private:
  sql::kernels::Choice Decode() {
    const memory::ShortLived parts_of_plan;
    plan_ = sql::DecodePlan(context(), setup_.plan, std::bind_front(MakeShuffleLeaf, std::cref(shuffle_reading_)),
                            sql::JoinFilters::kNone);
    return reads_partitions() ? sql::kernels::ChooseGrouping(*plan_) : sql::kernels::ChoosePath(*plan_);
  }

  // What later units will be asked for, as far as that is known without waiting. Null if nothing.
  const scan::ScanRequest* RequestAhead() {
    if (reads_partitions()) return nullptr;
    if (joins_first_) JoinOnce();
    joins_first_ = false;
    return matches_nothing_ ? nullptr : request_.load();
  }

  duckdb::ClientContext& context() const { return *connection_->context; }

  bool groups_by_unit() const { return setup_.plan.whole_scan().has_own_keys(); }
  bool reads_partitions() const { return setup_.plan.driven_by_partitions(); }

  // The kernels' groups cannot spill, so a partition with too many is left to the general path.
  std::string RunPartition(const std::optional<columns::Unit>& partition, sql::Overflow* overflow) {
    OneUnit first(partition);
    try {
      return general_->RunInPieces(first, overflow);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kOutOfMemory || join_falls_back_) throw;
    }
    if (overflow) overflow->Clear();
    OneUnit again(partition);
    return open_general_(setup_)->RunInPieces(again, overflow);
  }

  std::unique_ptr<Cursor> NewCursor() {
    auto source = matches_nothing_ ? nullptr : setup_.scanner.NewColumnSource(context(), *request_);
    return std::make_unique<Cursor>(context(), pipeline_, sides_, std::move(source), setup_.reads->cancel);
  }

  // The general path, with the kernels in place of the steps that they run.
  std::shared_ptr<OpenFragment> OpenUpperPart() {
    RunnerSetup upper = setup_;
    upper.rewrite = [this](sql::OperatorPtr& root) {
      sql::OperatorPtr* lower = &root;
      for (size_t i = 0; i < depth_; ++i) lower = &(*lower)->children[0];
      if (reads_partitions()) return GroupWithKernels(*lower, pipeline_, sides_, setup_.reads->cancel);
      ScanWithKernels(*lower, [this] { return NewCursor(); });
    };
    return open_general_(std::move(upper));
  }

  void SetRequest(std::shared_ptr<const duckdb::TableFilterSet> filters) {
    scan::ScanRequest request{
        .columns = pipeline_.relations[0].columns,
        .filters = filters.get(),
        .reads = setup_.reads,
        .filter_only = FilterOnlyColumns(pipeline_),
        .allows_any_order = !setup_.plan.keeps_file_order() &&
                            (pipeline_.aggregates_rows || !pipeline_.orders.empty() || setup_.plan.routed())};
    for (const auto& filter : key_filters_) request.key_filters.push_back(filter.get());
    request.Seal();
    request_ = &requests_.emplace_back(std::move(request), std::move(filters)).first;
  }

  // They only spare reading the row groups that statistics rule out.
  std::shared_ptr<duckdb::TableFilterSet> ScanFilters() const {
    auto filters = std::make_shared<duckdb::TableFilterSet>();
    const duckdb::LogicalGet& get = *pipeline_.relations[0].scan;
    for (const auto [position, column] : std::views::enumerate(get.GetColumnIds())) {
      const auto filter = get.table_filters.filters.find(column.GetPrimaryIndex());
      if (filter != get.table_filters.filters.end()) filters->filters[position] = filter->second->Copy();
    }
    return filters;
  }

  void JoinOnce() {
    const auto lock = LockWaiting(join_mutex_);
    if (join_error_) throw Error(*join_error_);
    if (!sides_.empty()) return;
    try {
      if (!TryJoining()) {
        std::ranges::fill(sides_, nullptr);
        general_ = open_general_(setup_);
        join_falls_back_ = true;
      } else if (depth_ != 0 || reads_partitions()) {
        general_ = OpenUpperPart();
      } else if (pipeline_.aggregates_rows) {
        PrepareTallies();
      } else if (!pipeline_.orders.empty()) {
        tallies_.emplace(context(), pipeline_, setup_.plan, setup_.shuffles.get());
      }
    } catch (...) {
      join_error_ = embedded::CurrentDuckDbError();
      throw Error(*join_error_);
    }
  }

  void PrepareTallies() {
    const duckdb::LogicalOperator& groups = sql::kernels::GroupsRows(*plan_) ? *plan_ : *plan_->children[0];
    tallies_.emplace(context(), pipeline_, setup_.plan, setup_.shuffles.get(),
                     vocabularies_.For(pipeline_, setup_.plan, sides_), groups.estimated_cardinality);
  }

  // False if the sides turn out to need the general path.
  bool TryJoining() {
    if (!JoinSidesOf(pipeline_, setup_, *connection_, dimensions_, sides_)) return false;
    if (!reads_partitions()) FilterByKeys();
    return true;
  }

  // Row groups outside the range of a join's keys need not be fetched.
  void FilterByKeys() {
    std::shared_ptr<duckdb::TableFilterSet> filters = ScanFilters();
    for (const Step& step : pipeline_.relations[0].steps) {
      const Relation& relation = pipeline_.relations[step.relation];
      if (step.kind != Step::Kind::kMatch || relation.join == duckdb::JoinType::ANTI) continue;
      const JoinSide& side = *sides_[step.relation];
      if (side.is_empty()) matches_nothing_ = true;
      if (!side.keys() || (relation.scan != nullptr && side.passing_share() == 1) ||
          !sql::kernels::IsSlot(*relation.probe_keys[0]))
        continue;
      const sql::kernels::Slot slot = sql::kernels::Slot::Of(*relation.probe_keys[0]);
      const duckdb::LogicalType& type = relation.probe_keys[0]->return_type;
      using enum duckdb::LogicalTypeId;
      const bool is_time = std::ranges::contains(std::array{DATE, TIMESTAMP, TIMESTAMP_TZ}, type.id());
      if (slot.relation != 0 || !(type.IsIntegral() || is_time)) continue;
      const simd::Bounds limits = LimitsOf(type);
      for (const auto& [comparison, bound] :
           {std::pair(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, side.keys()->low),
            std::pair(duckdb::ExpressionType::COMPARE_LESSTHANOREQUALTO, side.keys()->high)}) {
        if (bound < limits.min || bound > limits.max) continue;
        filters->PushFilter(duckdb::ColumnIndex(slot.column),
                            duckdb::make_uniq<duckdb::ConstantFilter>(comparison, duckdb::Value::Numeric(type, bound)));
      }
    }
    key_filters_ = KeyFiltersOf(pipeline_, sides_, dimensions_.derived(), setup_.reads->cancel);
    SetRequest(std::move(filters));
  }

  const RunnerSetup setup_;
  Dimensions& dimensions_;
  Vocabularies& vocabularies_;
  const Kernels::OpenGeneral open_general_;
  const ShuffleReading shuffle_reading_{.session = setup_.shuffles, .cancel = &setup_.reads->cancel};
  bool runs_subplans_ = false;
  const std::shared_ptr<duckdb::Connection> connection_;
  sql::OperatorPtr plan_;
  sql::kernels::Pipeline pipeline_;
  size_t depth_ = 0;

  std::mutex join_mutex_;  // Held while joining, so that other threads wait for the sides.
  JoinSides sides_;
  std::optional<Error> join_error_;
  std::shared_ptr<OpenFragment> general_;  // Null if the kernels do everything.
  std::optional<TallySetup> tallies_;      // If they do, and keep groups or the first rows.
  bool join_falls_back_ = false;
  std::atomic<bool> matches_nothing_ = false;
  // The sides are in memory, so prefetching can wait to learn which rows they leave.
  std::atomic<bool> joins_first_ = true;

  KeyFilters key_filters_;
  // One from before the sides were joined, which a prefetch may still be using, and one from after.
  std::list<std::pair<scan::ScanRequest, std::shared_ptr<const duckdb::TableFilterSet>>> requests_;
  std::atomic<const scan::ScanRequest*> request_ = nullptr;
};

}  // namespace

Kernels::Kernels(duckdb::DatabaseInstance& database, scan::FileScanner& scanner)
    : dimensions_(database, scanner,
                  sql::kernels::RoomForLookUps(duckdb::BufferManager::GetBufferManager(database).GetMaxMemory())),
      vocabularies_(duckdb::BufferManager::GetBufferManager(database).GetMaxMemory() / kVocabularyShare),
      connections_(database) {}

std::shared_ptr<OpenFragment> Kernels::Open(RunnerSetup setup, const OpenGeneral& open_general) {
  if (setup.plan.fused() && (!setup.plan.driven_by_partitions() || setup.plan.groups_partitions())) {
    auto fragment =
        std::make_shared<Fragment>(std::move(setup), dimensions_, vocabularies_, connections_, open_general);
    return fragment->Prepare() ? fragment : open_general(fragment->setup());
  }
  return open_general(std::move(setup));
}

}  // namespace varve::exec::kernels
