#pragma once

#include "catalog/state/state.h"

// What the checkpoints of earlier releases leave unsaid. It only decides what is shown, and never a commit's outcome,
// since replicas that start from different checkpoints may infer it differently.
namespace varve::catalog {

EarlierCommits EarlierCommitsOf(const State& state);
// Gives each grant without a date the latest one that it may have.
void DateGrants(State& state);
// Gives each definition without an epoch one. Any RESTORE may have renumbered the columns.
void InferEpochs(pb::SavedTables& tables, const PackedQueue<pb::HistoryRecord>& history);

}  // namespace varve::catalog
