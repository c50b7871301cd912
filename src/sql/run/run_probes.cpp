#include "sql/run/run_probes.h"

#include <duckdb/parser/parser.hpp>

#include "sql/derived/derived_use.h"
#include "sql/dialect.h"
#include "sql/summary/held_rows.h"

namespace varve::sql {
namespace {

constexpr Duration kPatienceOfErrand = 1h;

// The asker's exchange may keep partials by the asker's tables, or write the asker's result to files. It must do
// neither with a probe's fragments.
class ProbeExchange : public Exchange {
 public:
  explicit ProbeExchange(std::shared_ptr<Exchange> askers, bool is_shared = false)
      : askers_(std::move(askers)), is_shared_(is_shared) {}

  std::unique_ptr<BatchStream> Start(Fragment fragment) override {
    fragment.gives_result = false;
    fragment.is_background |= is_shared_;
    return askers_->Start(std::move(fragment));
  }
  std::shared_ptr<Shuffle> StartShuffle(Fragment fragment) override {
    fragment.is_background |= is_shared_;
    return askers_->StartShuffle(std::move(fragment));
  }
  void Restart() override { askers_->Restart(); }

 private:
  const std::shared_ptr<Exchange> askers_;
  const bool is_shared_;
};

ProbeAnswer Run(Workspace& asker, const Probe& probe) try {
  // The answer is shared, so no setting of the session may bear on it.
  StatementContext context = ContextBeside(asker.state().context);
  if (context.exchange) context.exchange = std::make_shared<ProbeExchange>(context.exchange, /*is_shared=*/true);
  Workspace workspace(asker.database(), std::move(context));
  return workspace.Run([&] {
    const auto execution = PlanProbe(workspace, probe);
    ProbeAnswer answer;
    while (const auto chunk = execution->Next()) {
      for (size_t row = 0; row < chunk->size(); ++row) answer.push_back(chunk->GetValue(0, row));
    }
    return answer;
  });
} catch (const Error& error) {
  if (const auto& derived = asker.state().context.derived) derived->host().DropDamaged(error);
  throw;
}

void Leave(Workspace& asker, catalog::TableId table, Probes::Errand errand) {
  const StatementContext& context = asker.state().context;
  if (!context.derived) return;
  auto run = [database = asker.database(), errand = std::move(errand)](StatementContext own) {
    Workspace workspace(database, std::move(own));
    Probes probes(
        database->probe_answers(), std::bind_front(Run, std::ref(workspace)), [](auto&&...) {},
        workspace.state().context.cancel.get(), kPatienceOfErrand);
    workspace.Run([&] { errand(probes, *workspace.state().context.snapshot); });
  };
  context.derived->host().RunLater(table, context.Setting("warehouse").value_or(catalog::kDefaultWarehouse),
                                   std::move(run));
}

}  // namespace

StatementContext ContextBeside(const StatementContext& outer) {
  return {.snapshot = outer.snapshot,
          .exchange = outer.exchange ? std::make_shared<ProbeExchange>(outer.exchange) : nullptr,
          .cancel = outer.cancel,
          .now = outer.now,
          .began_at = outer.began_at,
          .settings = {{kTimeZoneSetting, "UTC"}},
          .operator_bytes = outer.operator_bytes};
}

std::unique_ptr<Execution> PlanProbe(Workspace& workspace, const Probe& probe) {
  workspace.state().context.settings[kDialectSetting] = NameOf(Dialect::kDuckDb);
  workspace.state().changed_files = probe.inputs;
  workspace.state().makes_table = workspace.state().feeds_plans = true;  // Its rows stand in for a table's.
  workspace.state().reads_texts_as_stored = true;
  return std::make_unique<Execution>(workspace, [&workspace, text = probe.text, held = probe.held] {
    duckdb::Parser parser;
    parser.ParseQuery(text);
    for (const Held& rows : held) rows->BindIn(*parser.statements.at(0));
    return BindQuery(workspace.connection(), *parser.statements.at(0), {});
  });
}

Probes ProbesFor(Workspace& workspace, Duration patience) {
  return {workspace.database()->probe_answers(), std::bind_front(Run, std::ref(workspace)),
          std::bind_front(Leave, std::ref(workspace)), workspace.state().context.cancel.get(), patience};
}

}  // namespace varve::sql
