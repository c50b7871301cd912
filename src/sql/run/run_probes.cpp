#include "sql/run/run_probes.h"

#include <duckdb/parser/parser.hpp>

#include "sql/dialect.h"
#include "sql/run/execution.h"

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
                                         .settings = {{kDialectSetting, std::string(NameOf(Dialect::kDuckDb))},
                                                      {kTimeZoneSetting, "UTC"}},
                                         .operator_bytes = outer.operator_bytes});
  workspace.state().changed_files = probe.inputs;
  return workspace.Run([&] {
    duckdb::Parser parser;
    parser.ParseQuery(probe.text);
    Execution execution(workspace, [&] { return BindQuery(workspace.connection(), *parser.statements.at(0), {}); });
    ProbeAnswer answer;
    while (const auto chunk = execution.Next()) {
      for (size_t row = 0; row < chunk->size(); ++row) answer.push_back(chunk->GetValue(0, row));
    }
    return answer;
  });
}

}  // namespace

Probes ProbesFor(Workspace& workspace, Duration patience) {
  return {workspace.database()->probe_answers(), std::bind_front(Run, std::ref(workspace)),
          workspace.state().context.cancel.get(), Now() + patience};
}

}  // namespace varve::sql
