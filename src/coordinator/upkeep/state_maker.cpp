#include "coordinator/upkeep/state_maker.h"

#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "base/in_parallel.h"
#include "base/metrics.h"
#include "catalog/files/masked_file.h"
#include "catalog/files/table_files.h"
#include "catalog/find_column.h"
#include "coordinator/upkeep/state_checker.h"
#include "coordinator/upkeep/upkeep.h"
#include "coordinator/write/bulk_load.h"
#include "coordinator/write/insertion.h"
#include "load/write/mask_writer.h"
#include "sql/derived/derived_use.h"
#include "sql/engine/summary_pieces.h"
#include "sql/engine/summary_small_step.h"

namespace varve::coordinator {
namespace {

using catalog::pb::DataFile;

// Fewer cells cost a coordinator less than a further shuffle costs the workers.
constexpr uint64_t kFewestCellsForWorkers = 500'000;
constexpr uint64_t kGuessedRowsOfCell = 8;
// Pieces with far fewer cells would give small files, which the next steps would fold, and so write again.
constexpr uint64_t kCellsOfJoinedPiece = kFewestCellsForWorkers - 1;
constexpr size_t kMostJoinedPieces = 6;
// A value of a cell is in a hash table or a sort, and in two shuffles.
constexpr uint64_t kBytesOfHeldValue = 48;

uint64_t CellsIn(const auto& files) {
  uint64_t cells = 0;
  for (const catalog::pb::NewFile& file : files) cells += file.file().row_count();
  return cells;
}

// Writes the cells that the query gives, of which there are about so many.
NewFiles WriteCells(const BuildTools& tools, const sql::pb::Summary& summary, const sql::Probe& query,
                    uint64_t expected_cells, Pace pace) {
  static metrics::Counter by_workers("summary_files_of_workers_total", "Files of summaries that workers wrote");
  const catalog::TableDefinition layout = sql::LayoutOfCells(summary, tools.table->definition());
  sql::StatementContext context = tools.Context();
  std::shared_ptr<WritingExchange> writing;
  if (expected_cells >= kFewestCellsForWorkers) {
    std::vector<std::string> keys;
    for (const catalog::ColumnId key : layout.options.cluster_by())
      keys.push_back(catalog::ColumnWithId(layout.columns, key).name());
    writing = WritingExchange::Into(context, std::move(keys),
                                    ReadyWorkers(tools.services, catalog::kDefaultWarehouse).size());
    writing->plan = PlanOf(layout, tools.ticket);
    writing->plan->set_is_hurried(pace >= Pace::kHurried);
  }
  const auto cells = sql::RunForCells(tools.services.engine, query, std::move(context));
  NewFiles files = tools.services.loader.WriteRows(
      *cells,
      {.table = layout, .new_file_id = [&] { return tools.upload.NewFileId(); }, .is_hurried = pace >= Pace::kHurried},
      *tools.cancel);
  if (writing) {
    by_workers.Add(writing->files.size());
    files.append_range(writing->files);
  }
  return files;
}

// A state's files, as a step divides them.
struct DividedFiles {
  DividedFiles(const catalog::pb::DerivedPart& state, Folding folding, uint64_t new_cells) {
    const std::vector<int> to_fold = FilesToFold(state, folding, new_cells);
    for (const auto& [position, file] : std::views::enumerate(state.files()))
      (std::ranges::binary_search(to_fold, position) ? folded : kept).push_back(file);
  }

  NewFiles kept;
  NewFiles folded;
};

std::vector<DataFile> EntriesOf(const NewFiles& files) {
  return {std::from_range, files | std::views::transform(&catalog::pb::NewFile::file)};
}

// Returns the files without the cells at those places, which are pairs of a DataId and a position, and with those that
// `write` gives.
NewFiles Replace(const BuildTools& tools, NewFiles files, const sql::Integers& places,
                 const std::function<NewFiles()>& write) {
  std::map<catalog::FileId, std::vector<uint32_t>> touched;
  for (const auto place : places | std::views::chunk(2)) touched[place[0]].push_back(static_cast<uint32_t>(place[1]));
  for (std::vector<uint32_t>& positions : touched | std::views::values) std::ranges::sort(positions);
  std::erase_if(files, [&](const catalog::pb::NewFile& file) {
    const auto positions = touched.find(catalog::DataId(file.file()));
    if (positions == touched.end() || positions->second.size() < file.file().row_count()) return false;
    touched.erase(positions);
    return true;
  });
  // The masks are stored while the new cells are computed.
  const auto masks = tools.services.loader.NewMaskWriter();
  for (catalog::pb::NewFile& file : files) {
    auto positions = touched.extract(catalog::DataId(file.file()));
    if (!positions) continue;
    masks->Add(file.file(), std::move(positions.mapped()), tools.upload.NewFileId(),
               [&file](const catalog::pb::NewFile& masked) { *file.mutable_file() = masked.file(); });
  }
  const NewFiles added = write();
  masks->Finish();
  // A touched cell that stayed would be counted twice.
  if (!touched.empty()) throw Error(sqlstate::kInternal, "internal error: touched cells lie in no file of their state");
  files.append_range(added);
  return files;
}

// What a step leads to.
struct Stepped {
  sql::pb::SummaryFacts facts;
  NewFiles files;
};

std::optional<Stepped> TakeSmallStep(const BuildTools& tools, const sql::StepBasis& basis, Folding folding, Pace pace) {
  static metrics::Counter steps("summary_small_steps_total", "Steps of summaries that subtracted and added few rows");
  sql::SmallStep step(basis);
  if (!step.FetchRows()) return std::nullopt;
  const DividedFiles files(basis.from.state.stored, folding, step.rows());
  const auto cells = step.FindCells(EntriesOf(files.kept), EntriesOf(files.folded));
  if (!cells) return std::nullopt;
  steps.Add();
  return Stepped(step.facts(), Replace(tools, files.kept, cells->replaced, [&] {
                   return cells->query.text.empty() ? NewFiles()
                                                    : WriteCells(tools, basis.from.summary, cells->query, 0, pace);
                 }));
}

std::optional<Stepped> TakeStep(const BuildTools& tools, const sql::StepBasis& basis, Folding folding, Pace pace) {
  const auto step = sql::FindStep(basis);
  if (!step) return std::nullopt;
  const sql::SummaryTarget& target = basis.target;
  const sql::pb::Summary& summary = basis.from.summary;
  const catalog::pb::DerivedPart& from = basis.from.state.stored;
  const DividedFiles files(from, folding, step->touched.empty() && step->tail.empty() ? 0 : sql::kCellsOfFile);
  const auto touched_in = [&](const NewFiles& some) {
    return step->touched.empty() || some.empty()
               ? sql::Integers()
               : target.Fetch(sql::TouchedCells(target, summary, *step, EntriesOf(some)));
  };
  const sql::Integers places = touched_in(files.kept);
  // Any of the files show which share of the cells is touched.
  const bool are_most_kept = CellsIn(files.kept) >= CellsIn(files.folded);
  const double touched_share = static_cast<double>(are_most_kept ? places.size() : touched_in(files.folded).size()) /
                               2 / static_cast<double>(CellsIn(are_most_kept ? files.kept : files.folded) + 1);
  // The new rows are taken to have as many cells each as the old ones.
  const uint64_t new_rows = target.table().row_count() - std::min(target.table().row_count(), from.state().rows());
  const auto new_cells =
      static_cast<uint64_t>(static_cast<double>(CellsIn(from.files())) * static_cast<double>(new_rows) /
                            static_cast<double>(from.state().rows() + 1));
  const uint64_t expected_cells = new_cells + CellsIn(files.folded) + places.size() / 2;
  const std::vector<sql::Probe> queries = sql::NewCells(target, summary, *step, EntriesOf(files.folded), touched_share);
  static metrics::Counter in_pieces("summary_steps_in_pieces_total", "Steps of summaries that ran as several queries");
  if (queries.size() > 1) in_pieces.Add();
  const auto write = [&] {
    NewFiles written;
    for (const sql::Probe& query : queries)
      written.append_range(WriteCells(tools, summary, query, expected_cells / queries.size(), pace));
    return written;
  };
  return Stepped(step->facts, Replace(tools, files.kept, places, write));
}

// Runs a query of a build, which should hold about so many bytes. If that was too hopeful, it runs again without any
// other, since its failure would waste all pieces so far.
Duration RunInTurn(const StateMaker::Room& room, uint64_t bytes, const Cancellation& cancel,
                   const std::function<Duration()>& query) {
  // The half keeps rounding from costing a turn.
  const double least = 1 / (static_cast<double>(room.queries) + 0.5);
  const double share = std::max(least, static_cast<double>(bytes) / static_cast<double>(room.bytes));
  try {
    const load::Turns::Turn turn(room.turns, cancel, share);
    return query();
  } catch (const Error& error) {
    if (error.code() != sqlstate::kOutOfMemory || room.queries == 1) throw;
    spdlog::info("a query of a build runs again alone: {}", error.what());
  }
  const load::Turns::Turn alone(room.turns, cancel);
  return query();
}

catalog::pb::DerivedPart StateOf(const catalog::DerivedSet& set, catalog::pb::StateName name, uint64_t build_id,
                                 sql::pb::SummaryFacts facts, const NewFiles& files) {
  facts.set_build_id(build_id);
  catalog::pb::DerivedPart state;
  state.set_definition(set.id);
  *state.mutable_state() = std::move(name);
  state.set_facts(facts.SerializeAsString());
  state.mutable_files()->Assign(files.begin(), files.end());
  return state;
}

void CheckAllOf(const sql::SummaryTarget& target, const catalog::DerivedSet& set,
                const catalog::pb::DerivedPart& made) {
  const catalog::DerivedPart state(made);
  for (const sql::CheckedPiece& piece : sql::PiecesToCheck(target.table(), sql::SummaryOf(set), made)) {
    if (!IsRight(target, set, state, piece))
      throw Error(sqlstate::kInternal, "internal error: a step's state differs from a fresh build");
  }
}

}  // namespace

StateMaker::StateMaker(const Visit& visit, Pace pace, sql::ClassMaps& class_maps, std::span<const Start> starts)
    : visit_(visit), pace_(pace), class_maps_(class_maps) {
  VARVE_CHECK(visit.upload != nullptr);
  for (const Start& start : starts) round_.emplace_back(sql::SummaryOf(start.set), start.state);
}

Duration StateMaker::Run(const std::function<void(const BuildTools&, const sql::SummaryTarget&)>& job) {
  const Duration work = visit_.WithTools(pace_, [&](const BuildTools& tools) {
    sql::StatementContext context = tools.Context();
    context.derived = std::make_shared<sql::DerivedUse>(tools.services.upkeep, tools.services.meta.PinDerived(),
                                                        sql::DerivedRights(), nullptr);
    job(tools, sql::SummaryTarget(tools.services.engine, std::move(context), *tools.table, answers_, class_maps_));
  });
  work_ += work.count();
  return work;
}

StateMaker::Made StateMaker::Step(const Start& start, Folding folding, const catalog::Table* held) {
  static metrics::Counter steps("summary_steps_total", "States of summaries that were made from an earlier one");
  const sql::pb::Summary& summary = sql::SummaryOf(start.set);
  Made made = std::unexpected(Stop{Obstacle::kNeedsBuild});
  Run([&](const BuildTools& tools, const sql::SummaryTarget& target) {
    auto name = target.NameFor(summary, &start.state.stored.state());
    if (!name) {
      made = std::unexpected(Stop{Obstacle::kBlocked, name.error()});
      return;
    }
    const auto basis = sql::StepBasis::Of(target, {summary, start.state}, round_, held);
    if (!basis) return;
    std::optional<Stepped> stepped = TakeSmallStep(tools, *basis, folding, pace_);
    if (!stepped && start.can_stop && basis->IsMixed()) {
      made = std::unexpected(Stop{Obstacle::kTooFar});
      return;
    }
    if (!stepped) stepped = TakeStep(tools, *basis, folding, pace_);
    if (!stepped) return;
    const uint64_t build_id = sql::FactsOf(start.state).build_id();
    made = StateOf(start.set, *std::move(name), build_id, stepped->facts, stepped->files);
    if (ChecksEachStep()) CheckAllOf(target, start.set, *made);
    steps.Add();
  });
  const bool builds_in_passing =
      !made && made.error().obstacle == Obstacle::kNeedsBuild && sql::IsOnePiece(*visit_.table);
  load::Turns own;
  return builds_in_passing ? Build(start.set, {own}) : made;
}

StateMaker::Made StateMaker::Build(const catalog::DerivedSet& set, const Room& room,
                                   std::span<const sql::pb::Summary* const> unbuilt,
                                   const std::function<void()>& before_query) {
  static metrics::Counter builds("summary_builds_total", "States of summaries that were made from all rows");
  const sql::pb::Summary& summary = sql::SummaryOf(set);
  std::vector<sql::SummaryAndState> others;
  for (const sql::SummaryAndState& other : round_) {
    if (&other.summary != &summary && catalog::HasRowsOf(other.state.stored.state(), *visit_.table))
      others.push_back(other);
  }
  std::expected<catalog::pb::StateName, std::string> name;
  sql::pb::SummaryFacts facts;
  const Instant began = Now();
  std::atomic<int64_t> facts_ms = 0;
  const auto run_in_turn = [&](uint64_t bytes, const auto& job) {
    return RunInTurn(room, bytes, visit_.cancel, [&] {
      if (!visit_.services.meta.PinDerived()->sets().contains(set.id))
        throw Error(sqlstate::kWriteConflict, "the summary was dropped meanwhile");
      before_query();
      return Run(job);
    });
  };
  const auto run_jobs = [&](size_t count, const auto& job) {
    // A search may shuffle all rows of its slice.
    const uint64_t bytes = visit_.table->row_count() / std::max<size_t>(count, 1) * kBytesOfHeldValue;
    InParallel(count, room.queries, [&](size_t number, size_t) {
      facts_ms +=
          run_in_turn(bytes, [&](const BuildTools&, const sql::SummaryTarget& target) { job(target, number); }) / 1ms;
    });
  };
  facts_ms += Run([&](const BuildTools&, const sql::SummaryTarget& target) {
                name = target.NameFor(summary);
                if (name) facts = sql::FindFacts(target, summary, others, unbuilt, run_jobs);
              }) /
              1ms;
  if (!name) return std::unexpected(Stop{Obstacle::kBlocked, name.error()});

  std::vector<std::string> pieces = sql::PiecesOfBuild(*visit_.table, summary);
  std::vector<NewFiles> files(pieces.size());
  std::atomic<int64_t> cells_ms = 0;
  const auto build = [&](size_t piece, uint64_t expected_cells) {
    const auto write = [&](const BuildTools& tools, const sql::SummaryTarget& target) {
      files[piece] = WriteCells(tools, summary, {sql::CellsQuery(summary, target.definition(), pieces[piece])},
                                expected_cells, pace_);
    };
    cells_ms +=
        run_in_turn(expected_cells * (summary.keys_size() + summary.measures_size()) * kBytesOfHeldValue, write) / 1ms;
  };
  // The first piece shows how many cells the others will have.
  build(0, visit_.table->row_count() / pieces.size() / kGuessedRowsOfCell);
  uint64_t cells_of_first = 0;
  for (const catalog::pb::NewFile& file : files[0]) cells_of_first += WeightInCells(file.file());
  const size_t joined = std::clamp<uint64_t>(kCellsOfJoinedPiece / (cells_of_first + 1), 1, kMostJoinedPieces);
  pieces = sql::PiecesOfBuild(*visit_.table, summary, joined);
  InParallel(pieces.size() - 1, room.queries, [&](size_t piece, size_t) { build(piece + 1, joined * cells_of_first); });
  builds.Add();
  if (pieces.size() > 1) {
    spdlog::info("built {} with {} cells in {} ms: its cells took {} ms of CPU, and its facts {}",
                 sql::NameOfDerived(visit_.table->definition(), set.definition->stored),
                 CellsIn(files | std::views::join | std::ranges::to<std::vector>()), (Now() - began) / 1ms,
                 cells_ms.load(), facts_ms.load());
  }
  return StateOf(set, *std::move(name), RandomId() | 1, facts, {std::from_range, files | std::views::join});
}

}  // namespace varve::coordinator
