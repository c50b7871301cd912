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
    repeats_rows_ |= step.kind == Step::Kind::kExpand;
    if (std::unique_ptr<Sieve> sieve = Sieve::For(scan, step)) sieves_.push_back(std::move(sieve));
  }
  rounds_.resize(steps_.size());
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
    const size_t count = ListPassing(terms_, *left_[step], batch, positions_.get());
    if (count == 0) return;
    batch.matched |= MatchedBy(terms_.scan().pipeline, *left_[step]);
    if (count < batch.size) batch.Take(batch, positions_.get(), count);
  }
  consume(batch);
}

// Each round runs the later steps on the rows that have one more partner.
void Selector::Expand(size_t step, const Batch& batch, const Consume& consume) {
  const uint32_t relation = left_[step]->relation;
  const JoinSide& side = *terms_.scan().sides[relation];
  auto& [round, copy] = rounds_[step];
  const Integers& first = terms_.RowsOf(relation, batch);
  round.Take(batch, nullptr, batch.size);
  int64_t* partners = round.rows.emplace_back(relation).numbers.get();
  simd::Choose(first.nulls != nullptr ? first.nulls : Repeated<0>(), Repeated<-1>(), first.values, batch.size,
               partners);
  while (round.size != 0) {
    cancel_.ThrowIfCanceled();
    copy.Take(round, nullptr, round.size);
    RunSteps(step + 1, copy, consume);
    const size_t count = side.NextPartners(partners, round.size, scratch_, positions_.get());
    round.Take(round, count < round.size ? positions_.get() : nullptr, count);
  }
}

}  // namespace varve::exec::kernels
