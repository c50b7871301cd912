#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "catalog/write.pb.h"
#include "pgtypes/values.h"

namespace varve::coordinator {

// What a transaction's client was told, and its repeat could not find out from the tables of that time. It is committed
// with the request_id, since a client that is told something else goes on to send something else.
class RequestTrace {
 public:
  // Hashes that stand for one statement, from the most general to the most exact.
  using Keys = std::vector<uint64_t>;
  using Failure = catalog::pb::RequestTrace::Failure;
  using Answer = catalog::pb::RequestTrace::Answer;

  // A query may succeed, and fail when it is sent again. Each success gives it other keys.
  Keys OfThisTurn(Keys keys) const;
  void EndTurn(const Keys& keys);

  // One that the repeat would also get from the tables gives way to others when room is short.
  void NoteFailure(const Keys& keys, const Error& error);
  void NoteCutShort(uint64_t key, const Error& error, uint64_t rows);
  // In a repeat, one that its first try did not meet.
  void NoteFault() { has_met_fault_ = true; }
  bool has_met_fault() const { return has_met_fault_; }
  // The client got past an earlier failure of the same statement, so the repeat needs none.
  void NoteSuccess(const Keys& keys);
  // Under the first key that has no other types.
  void NoteTypes(const Keys& keys, std::span<const pgtypes::Parameter> parameters);
  void NoteFigure(uint64_t key, uint64_t value);
  void NoteAnswer(uint64_t key, std::span<const pgtypes::Format> formats, uint64_t hash);
  bool has_figures() const { return !figures_.empty(); }
  catalog::pb::RequestTrace Saved(std::optional<Timestamp> began_at) const;

  // May be null.
  static const Failure* FailureIn(const catalog::pb::RequestTrace& saved, const Keys& keys);
  static std::optional<Answer> AnswerIn(const catalog::pb::RequestTrace& saved, uint64_t key);
  // 0 for a parameter whose type was not asked for.
  static std::optional<std::vector<pgtypes::TypeOid>> TypesIn(const catalog::pb::RequestTrace& saved, const Keys& keys);
  static std::optional<uint64_t> FigureIn(const catalog::pb::RequestTrace& saved, uint64_t key);

 private:
  std::map<uint64_t, Failure> failures_;
  std::map<uint64_t, Answer> answers_;
  std::map<uint64_t, std::vector<pgtypes::TypeOid>> types_;
  std::map<uint64_t, uint64_t> figures_;
  std::map<uint64_t, uint64_t> turns_;
  size_t type_bytes_ = 0;
  size_t answer_bytes_ = 0;
  bool has_met_fault_ = false;
};

}  // namespace varve::coordinator
