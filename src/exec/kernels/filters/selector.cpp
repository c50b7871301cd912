#include "exec/kernels/filters/selector.h"

#include "exec/kernels/filters/sieve.h"

namespace varve::exec::kernels {

using sql::kernels::Step;

namespace {

// The relations in which a row that has passed `step` has a partner.
uint64_t MatchedBy(const sql::kernels::Pipeline& pipeline, const Step& step) {
  if (step.kind != Step::Kind::kMatch || pipeline.relations[step.relation].join != duckdb::JoinType::INNER) return 0;
  uint64_t matched = BitOf(step.relation);
  for (const Step& own : pipeline.relations[step.relation].steps) matched |= MatchedBy(pipeline, own);
  return matched;
}

bool IsSettled(const Sieve& sieve, const columns::ColumnSource& source) {
  if (sieve.step().kind == Step::Kind::kMatch) return source.Settles(sieve.step().relation);
  return sieve.step().pushed != nullptr && sieve.column() && source.Proves(*sieve.column());
}

}  // namespace

Selector::Selector(Terms& terms, const Cancellation& cancel) : terms_(terms), cancel_(cancel) {
  const Scan& scan = terms.scan();
  for (const Step& step : scan.pipeline.relations[scan.relation].steps) {
    if (step.kind == Step::Kind::kExpand && scan.sides[step.relation]->is_unique()) continue;
    steps_.push_back(&step);
    repeats_rows_ |= step.may_repeat_rows();
    if (std::unique_ptr<Sieve> sieve = Sieve::For(scan, step)) sieves_.push_back(std::move(sieve));
  }
  pairings_.resize(steps_.size());
  batch_.rows[0].relation = scan.relation;
  batch_.ascends = true;
}

Selector::~Selector() = default;

void Selector::Start(const columns::ColumnSource* source) {
  size_t rows = terms_.scan().rows;
  if (const IndexedTable* table = terms_.scan().table; table != nullptr && table->index->present()) {
    mask_ = *table->index->present();
  } else if (source != nullptr && !source->Candidates().empty()) {
    rows = mask_.Reset(rows, source->Candidates());
  } else {
    mask_.Reset(rows, true);
  }
  if (source != nullptr && !source->Excluded().empty()) {
    mask_.Remove(source->Excluded());
    rows = mask_.Count();
  }
  matched_ = 0;
  left_ = steps_;
  std::ranges::sort(sieves_, {}, &Sieve::rank);
  for (const std::unique_ptr<Sieve>& sieve : sieves_) {
    if (rows == 0) break;
    if ((source == nullptr || !IsSettled(*sieve, *source)) && !sieve->Apply(mask_, rows)) continue;
    std::erase(left_, &sieve->step());
    matched_ |= MatchedBy(terms_.scan().pipeline, sieve->step());
  }
  next_word_ = rows != 0 ? 0 : mask_.words().size();
}

void Selector::ReportSieves(columns::ColumnSource& source) const {
  for (const std::unique_ptr<Sieve>& sieve : sieves_) {
    if (!sieve->column() || std::ranges::contains(left_, &sieve->step())) continue;
    source.NoteFilter(*sieve->column(), sieve->passing_share());
  }
}

RowMask Selector::Passing() {
  Start();
  if (left_.empty()) return std::move(mask_);
  RowMask passing;
  passing.Reset(terms_.scan().rows, false);
  Finish([&](const Batch& batch) {
    for (size_t i = 0; i < batch.size; ++i) passing.Add(batch.rows[0].numbers.get()[i]);
  });
  return passing;
}

void Selector::RunBatch(size_t& word, size_t end, const Consume& consume) {
  cancel_.ThrowIfCanceled();
  batch_.Changed(simd::ListBits(mask_.words().data(), word, end, batch_.rows[0].numbers.get(), kBatchRows));
  batch_.matched = matched_;
  if (batch_.size != 0) RunSteps(0, batch_, consume);
}

bool Selector::Advance(const Consume& consume) {
  if (next_word_ == mask_.words().size()) return false;
  RunBatch(next_word_, mask_.words().size(), consume);
  return true;
}

void Selector::RunWords(size_t first, size_t end, const Consume& consume) {
  for (end = std::min(end, mask_.words().size()); first < end;) RunBatch(first, end, consume);
}

size_t Selector::CountCandidates() const { return next_word_ == mask_.words().size() ? 0 : mask_.Count(); }

void Selector::Finish(const Consume& consume) {
  while (Advance(consume)) continue;
}

void Selector::RunSteps(size_t first, Batch& batch, const Consume& consume) {
  for (size_t step = first; step < left_.size(); ++step) {
    if (left_[step]->kind == Step::Kind::kExpand) return Expand(step, batch, consume);
    if (left_[step]->kind == Step::Kind::kBands) return ExpandByBands(step, batch, consume);
    const size_t count = ListPassing(terms_, *left_[step], batch, positions_.get());
    if (count == 0) return;
    batch.matched |= MatchedBy(terms_.scan().pipeline, *left_[step]);
    if (count < batch.size) batch.Take(batch, positions_.get(), count);
  }
  consume(batch);
}

// Each round runs the later steps on the rows that lie in one more band. The first also has a left join's other rows.
void Selector::ExpandByBands(size_t step, const Batch& batch, const Consume& consume) {
  const uint32_t number = left_[step]->relation;
  const sql::kernels::Relation& relation = terms_.scan().pipeline.relations[number];
  const Bands& bands = *terms_.scan().sides[number]->bands();
  Pairing& pairing = pairings_[step];
  int64_t* next = pairing.next.get();
  int64_t* ends = pairing.ends.get();
  const Integers& values = *terms_.Get(*relation.band_value).AsIntegers(batch);
  bands.Find(values.values, batch.size, next, ends);
  if (values.nulls != nullptr) simd::Choose(values.nulls, next, ends, batch.size, ends);
  Batch& round = pairing.round;
  round.Take(batch, nullptr, batch.size);
  for (bool pads = relation.join == duckdb::JoinType::LEFT;; pads = false) {
    cancel_.ThrowIfCanceled();
    simd::Apply(simd::Operation::kLess, next, ends, round.size, scratch_.get());
    const size_t count = pads ? round.size : simd::ListFlags(scratch_.get(), 1, round.size, positions_.get());
    if (count == 0) return;
    if (count < round.size) {
      simd::Take(next, positions_.get(), count, next);
      simd::Take(ends, positions_.get(), count, ends);
      round.Take(round, positions_.get(), count);
    }
    pairing.copy.Take(round, nullptr, count);
    int64_t* partners = pairing.copy.rows.emplace_back(number).numbers.get();
    for (size_t i = 0; i < count; ++i) partners[i] = next[i] < ends[i] ? bands.rows()[next[i]++] : -1;
    RunSteps(step + 1, pairing.copy, consume);
  }
}

size_t Selector::TestPairs(const duckdb::Expression& test, Pairing& pairing) {
  const int64_t* passes = terms_.Get(test).Truth(pairing.round);
  const int64_t* partners = pairing.round.rows.back().numbers.get();
  const int64_t* origins = pairing.origins.get();
  int64_t* chosen = pairing.chosen.get();
  int64_t* further = positions_.get();
  size_t count = 0;
  for (size_t i = 0; i < pairing.round.size; ++i) {
    const bool is_partner = passes[i] != 0 && partners[i] >= 0;
    int64_t& first = chosen[origins[i]];
    further[count] = static_cast<int64_t>(i);
    count += is_partner && first >= 0;
    first = is_partner && first < 0 ? partners[i] : first;
  }
  return count;
}

// Each round runs the later steps on the rows that have one more partner. With a pair test, most rows have one partner
// among several candidates, so the first that passes is put aside, and all rows go on together at the end.
void Selector::Expand(size_t step, const Batch& batch, const Consume& consume) {
  const uint32_t relation = left_[step]->relation;
  const JoinSide& side = *terms_.scan().sides[relation];
  const duckdb::Expression* test = terms_.scan().pipeline.relations[relation].pair_test.get();
  auto& [round, copy, origins, chosen, next, ends] = pairings_[step];
  const Integers& first = terms_.RowsOf(relation, batch);
  round.Take(batch, nullptr, batch.size);
  int64_t* partners = round.rows.emplace_back(relation).numbers.get();
  simd::Choose(first.nulls != nullptr ? first.nulls : Repeated<0>(), Repeated<-1>(), first.values, batch.size,
               partners);
  if (test != nullptr) {
    std::copy_n(Counting(), batch.size, origins.get());
    chosen.Fill(-1, batch.size);
  }
  while (round.size != 0) {
    cancel_.ThrowIfCanceled();
    if (const size_t pairs = test != nullptr ? TestPairs(*test, pairings_[step]) : round.size; pairs != 0) {
      copy.Take(round, pairs < round.size ? positions_.get() : nullptr, pairs);
      RunSteps(step + 1, copy, consume);
    }
    const size_t count = side.NextPartners(partners, round.size, scratch_, positions_.get());
    if (test != nullptr) simd::Take(origins.get(), positions_.get(), count, origins.get());
    round.Take(round, count < round.size ? positions_.get() : nullptr, count);
  }
  if (test == nullptr) return;
  copy.Take(batch, nullptr, batch.size);
  std::copy_n(chosen.get(), batch.size, copy.rows.emplace_back(relation).numbers.get());
  RunSteps(step + 1, copy, consume);
}

}  // namespace varve::exec::kernels
