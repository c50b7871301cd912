#include "catalog/predicate.h"

#include "catalog/limits.h"

namespace varve::catalog {
namespace {

// Nothing in a predicate is negated, so a part that is left opaque only makes the whole match more.
void Write(const Predicate& predicate, int depth, size_t& terms_left, pb::Condition& condition) {
  if (depth > kMaxConditionDepth || predicate.children.size() > terms_left) return;
  terms_left -= predicate.children.size();
  condition.set_kind(static_cast<uint32_t>(predicate.kind));
  condition.set_column(predicate.column);
  const auto write_bound = [](const Predicate::Bound& bound, pb::Condition::Bound& out) {
    out.set_key(bound.key);
    out.set_inclusive(bound.inclusive);
  };
  if (predicate.lower) write_bound(*predicate.lower, *condition.mutable_lower());
  if (predicate.upper) write_bound(*predicate.upper, *condition.mutable_upper());
  for (const Predicate& child : predicate.children) Write(child, depth + 1, terms_left, *condition.add_children());
}

}  // namespace

pb::Condition ToCondition(const Predicate& predicate) {
  pb::Condition condition;
  size_t terms_left = kMaxConditionTerms;
  Write(predicate, 0, terms_left, condition);
  return condition;
}

Predicate ToPredicate(const pb::Condition& condition) {
  Predicate predicate{.kind = static_cast<Predicate::Kind>(condition.kind()), .column = condition.column()};
  if (condition.has_lower()) predicate.lower = {condition.lower().key(), condition.lower().inclusive()};
  if (condition.has_upper()) predicate.upper = {condition.upper().key(), condition.upper().inclusive()};
  for (const pb::Condition& child : condition.children()) predicate.children.push_back(ToPredicate(child));
  return predicate;
}

}  // namespace varve::catalog
