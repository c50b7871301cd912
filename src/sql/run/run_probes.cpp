#include "sql/run/run_probes.h"

#include <duckdb/parser/parser.hpp>

#include "sql/dialect.h"

namespace varve::sql {
namespace {

ProbeAnswer Run(Workspace& asker, const Probe& probe) {
  const StatementContext& outer = asker.state().context;
  // The answer is shared, so no setting of the session may bear on it.
  Workspace workspace(asker.database(), {.snapshot = outer.snapshot,
                                         .exchange = outer.exchange,
                                         .cancel = outer.cancel,
                                         .now = outer.now,
                                         .began_at = outer.began_at,
                                         .settings = {{kTimeZoneSetting, "UTC"}},
                                         .operator_bytes = outer.operator_bytes});
  return workspace.Run([&] {
    const auto execution = PlanProbe(workspace, probe);
    ProbeAnswer answer;
    while (const auto chunk = execution->Next()) {
      for (size_t row = 0; row < chunk->size(); ++row) answer.push_back(chunk->GetValue(0, row));
    }
    return answer;
  });
}

}  // namespace

std::unique_ptr<Execution> PlanProbe(Workspace& workspace, const Probe& probe) {
  workspace.state().context.settings[kDialectSetting] = NameOf(Dialect::kDuckDb);
  workspace.state().changed_files = probe.inputs;
  workspace.state().makes_table = true;  // Its rows stand in for a table's, so a char(n) is not padded.
  return std::make_unique<Execution>(workspace, [&workspace, text = probe.text] {
    duckdb::Parser parser;
    parser.ParseQuery(text);
    return BindQuery(workspace.connection(), *parser.statements.at(0), {});
  });
}

Probes ProbesFor(Workspace& workspace, Duration patience) {
  return {workspace.database()->probe_answers(), std::bind_front(Run, std::ref(workspace)),
          workspace.state().context.cancel.get(), Now() + patience};
}

}  // namespace varve::sql
