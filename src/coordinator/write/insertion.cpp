#include "coordinator/write/insertion.h"

#include "catalog/stored_places.h"
#include "coordinator/write/bulk_load.h"
#include "exec/executor.h"
#include "load/periods.h"

namespace varve::coordinator {
namespace {

constexpr Duration kWritingBatchTime = 2s;
// Shuffling doubles the CPU time, so fewer workers are slower than the coordinator alone.
constexpr size_t kFewestToSort = 3;

}  // namespace

// It starts when it is first read: a new table's columns are known only once its query is planned.
class WritingExchange::Stream : public sql::BatchStream {
 public:
  Stream(WritingExchange& exchange, sql::Fragment fragment) : exchange_(exchange), fragment_(std::move(fragment)) {}

  std::optional<std::string> Next() override {
    if (!batches_) Start();
    std::optional<std::string> batch = batches_->Next();
    if (!batch || !writes_) return batch;
    exec::pb::Written written = ParseWritten(*batch);
    exchange_.files.append_range(written.files());
    return std::move(*written.mutable_rows());
  }

  sql::ScanCounters counters() const override { return batches_ ? batches_->counters() : sql::ScanCounters(); }

 private:
  void Start() {
    writes_ = exchange_.plan && (fragment_.ordered || !load::LoadsAreSorted(exchange_.plan->options()));
    if (writes_) {
      exchange_.plan->set_by_ranges(fragment_.ordered);
      fragment_.plan = exec::WithWriting(std::move(fragment_.plan), *exchange_.plan);
      fragment_.batch_time = kWritingBatchTime;
    }
    batches_ = exchange_.workers_->Start(std::move(fragment_));
  }

  WritingExchange& exchange_;
  sql::Fragment fragment_;
  std::unique_ptr<sql::BatchStream> batches_;
  bool writes_ = false;
};

std::shared_ptr<WritingExchange> WritingExchange::Into(sql::StatementContext& context,
                                                       std::vector<std::string> cluster_by, size_t workers) {
  if (workers >= kFewestToSort) context.cluster_by = std::move(cluster_by);
  auto exchange = std::make_shared<WritingExchange>(context.exchange);
  context.exchange = exchange;
  return exchange;
}

std::unique_ptr<sql::BatchStream> WritingExchange::Start(sql::Fragment fragment) {
  if (!fragment.gives_result) return workers_->Start(std::move(fragment));
  return std::make_unique<Stream>(*this, std::move(fragment));
}

std::shared_ptr<sql::Shuffle> WritingExchange::StartShuffle(sql::Fragment fragment) {
  return workers_->StartShuffle(std::move(fragment));
}

void WritingExchange::Restart() {
  files.clear();
  workers_->Restart();
}

Insertion::Insertion(const WriteTools& tools, Transaction& transaction, const sql::Query& query,
                     std::shared_ptr<const catalog::Table> target, std::vector<std::string> cluster_by)
    : tools_(tools), upload_(transaction.upload()), ticket_(tools.services.file_names, upload_) {
  sql::StatementContext context = WritingContext(std::move(cluster_by));
  const auto scan = context.change = target ? std::make_shared<sql::ChangeScan>(std::move(target)) : nullptr;
  rows_ = tools.services.engine.Execute(query, tools.parameters, std::move(context));
  if (scan) {
    NoteReadsOfWrite(transaction, rows_->TablesRead(), scan->table->definition().id, scan->reads);
  } else {
    transaction.NoteReads(rows_->TablesRead());
  }
}

Insertion::Insertion(const WriteTools& tools, Transaction& transaction, const sql::Probe& query,
                     std::vector<std::string> cluster_by)
    : tools_(tools), upload_(transaction.upload()), ticket_(tools.services.file_names, upload_) {
  rows_ = tools.services.engine.Execute(query, WritingContext(std::move(cluster_by)));
}

sql::StatementContext Insertion::WritingContext(std::vector<std::string> cluster_by) {
  sql::StatementContext context = tools_.new_context();
  cancel_ = context.cancel;
  exchange_ =
      WritingExchange::Into(context, std::move(cluster_by), ReadyWorkers(tools_.services, tools_.warehouse).size());
  return context;
}

Insertion::~Insertion() = default;

NewFiles Insertion::Write(const catalog::TableDefinition& table) {
  exchange_->plan = PlanOf(table, ticket_);
  NewFiles files = tools_.services.loader.WriteRows(
      *rows_, {catalog::AsStored(table), [&] { return upload_.NewFileId(); }}, *cancel_);
  files.append_range(exchange_->files);
  return files;
}

}  // namespace varve::coordinator
