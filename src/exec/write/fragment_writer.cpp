#include "exec/write/fragment_writer.h"

#include "exec/write/rewritten_rows.h"
#include "sql/column_type.h"
#include "sql/kernel.h"

namespace varve::exec {
namespace {

// Of rows as they travel. Less goes to the coordinator, or a selective query would leave a tiny file for each thread.
constexpr size_t kFewestBytesForFile = 2 << 20;
constexpr size_t kMostGatheredBytes = 128 << 20;

// Remembers that its source has ended.
class RemainingUnits : public UnitSource {
 public:
  explicit RemainingUnits(UnitSource& source) : source_(source) {}

  std::optional<Unit> Next() override {
    std::optional<Unit> unit = ended_ ? std::nullopt : source_.Next();
    ended_ = !unit;
    return unit;
  }
  bool ended() const { return ended_; }

 private:
  UnitSource& source_;
  bool ended_ = false;
};

}  // namespace

class FragmentWriter::Rewrite : public OpenFragment {
 public:
  Rewrite(FragmentWriter& writer, pb::WritePlan plan, std::shared_ptr<cache::ReadContext> reads)
      : writer_(writer), plan_(std::move(plan)), reads_(std::move(reads)) {}

  std::string Run(UnitSource& units) override {
    if (!units.Next()) return {};
    return sql::IntoKernel([&] {
      RewrittenRows rows(writer_.database_, writer_.scanner_, plan_, reads_);
      pb::Written written;
      writer_.Write(plan_, [&] { return rows.Next(); }, reads_->cancel, written);
      return written.SerializeAsString();
    });
  }

  void Prefetch(const Unit&) override {}

 private:
  FragmentWriter& writer_;
  const pb::WritePlan plan_;
  const std::shared_ptr<cache::ReadContext> reads_;
};

class FragmentWriter::Insertion : public OpenFragment {
 public:
  Insertion(FragmentWriter& writer, pb::WritePlan plan, std::shared_ptr<OpenFragment> rows,
            std::shared_ptr<cache::ReadContext> reads)
      : writer_(writer), plan_(std::move(plan)), rows_(std::move(rows)), reads_(std::move(reads)) {}

  std::string Run(UnitSource& source) override {
    RemainingUnits units(source);
    std::string batch;
    while (!units.ended() && batch.size() < kMostGatheredBytes) batch += rows_->Run(units);
    pb::Written written;
    if (batch.size() < kFewestBytesForFile) {
      written.set_rows(std::move(batch));
    } else {
      sql::IntoKernel([&] { Write(batch, written); });
    }
    return written.SerializeAsString();
  }

  void Prefetch(const Unit& unit) override { rows_->Prefetch(unit); }

 private:
  void Write(std::string_view batch, pb::Written& written) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const catalog::pb::Column& column : plan_.columns()) types.push_back(sql::ParseType(column.type()));
    duckdb::DataChunk chunk;
    chunk.Initialize(duckdb::Allocator::DefaultAllocator(), types);
    sql::BatchReader reader(batch);
    const auto next = [&] {
      chunk.Reset();
      return reader.Next(chunk) ? &chunk : nullptr;
    };
    writer_.Write(plan_, next, reads_->cancel, written);
  }

  FragmentWriter& writer_;
  const pb::WritePlan plan_;
  const std::shared_ptr<OpenFragment> rows_;
  const std::shared_ptr<cache::ReadContext> reads_;
};

std::shared_ptr<OpenFragment> FragmentWriter::Open(pb::WritePlan plan, std::shared_ptr<OpenFragment> rows,
                                                   std::shared_ptr<cache::ReadContext> reads) {
  if (rows) return std::make_shared<Insertion>(*this, std::move(plan), std::move(rows), std::move(reads));
  return std::make_shared<Rewrite>(*this, std::move(plan), std::move(reads));
}

void FragmentWriter::Write(const pb::WritePlan& plan, const RowSource& rows, const Cancellation& cancel,
                           pb::Written& written) {
  std::call_once(loader_made_, [&] { loader_.emplace(options_.loader, options_.store); });
  const WriteTarget target{
      .table = {.columns = {plan.columns().begin(), plan.columns().end()}, .options = plan.options()},
      .new_file_id = [&] { return options_.new_file_id(plan.namer()); }};
  for (catalog::pb::NewFile& file : loader_->WriteRows(rows, target, cancel)) *written.add_files() = std::move(file);
}

}  // namespace varve::exec
