#pragma once

#include "catalog/state/state.h"

namespace varve::catalog {

// Makes one version of the write, or none, however often the log repeats the command.
pb::Outcome ApplyCommit(State& state, LeaseId lease, const pb::Command::Commit& commit, Timestamp time);

pb::Outcome Refusal(const Error& error);

}  // namespace varve::catalog
