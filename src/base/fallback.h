#pragma once

#include <string_view>

#include "base/error.h"

// A slower path keeps answers right after an error, and so would hide the bug behind it. Whoever takes one says here
// which errors it expects. Any other is counted and logged, and fails the test whose cluster had it.
namespace varve {

// It comes from outside the statement: a lost node, the store, damage, a full node, a cancel or a lost race.
bool IsFault(const Error& error);
// The statement's text, its data or its user's rights cause it, so it would recur.
bool IsRefusal(const Error& error);

enum class Expected { kFaults, kFaultsAndRefusals };

// `failed` names the step, as in "keeping a plan".
void NoteFallback(std::string_view failed, const Error& error, Expected expected);
// For a broken invariant that a slower path makes harmless.
void NoteUnexpectedFallback(std::string_view cause);

}  // namespace varve
