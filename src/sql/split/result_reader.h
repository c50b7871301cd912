#pragma once

#include <duckdb.hpp>

#include <deque>
#include <future>
#include <memory>
#include <string>

#include "sql/split/stage.h"
#include "sql/wire/batch.h"

namespace varve::sql {

// The rows of a stage that gives the query's result as it is. A long batch is decoded a few chunks ahead on another
// thread, since the one that asks also has them to send.
class ResultReader {
 public:
  ResultReader(duckdb::ClientContext& context, std::shared_ptr<Stage> stage)
      : context_(context), stage_(std::move(stage)) {}

  // Null from the end on.
  duckdb::unique_ptr<duckdb::DataChunk> Next();

 private:
  using Chunks = std::deque<duckdb::unique_ptr<duckdb::DataChunk>>;

  Chunks DecodeSome();

  duckdb::ClientContext& context_;
  std::shared_ptr<Stage> stage_;  // Null after the end.
  std::string batch_;
  BatchReader reader_;
  Chunks decoded_;
  std::future<Chunks> ahead_;  // Last, since it uses the rest.
};

}  // namespace varve::sql
