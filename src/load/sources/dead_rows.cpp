#include "load/sources/dead_rows.h"

#include <duckdb/main/extension/extension_loader.hpp>

#include <fmt/ranges.h>

#include <ranges>

#include "base/files.h"
#include "embedded/instance.h"
#include "load/support/bound_argument.h"
#include "load/support/session.h"

namespace varve::load {

constexpr const char* kIsLiveName = "varve_is_live";

DeadRows::DeadRows(const std::filesystem::path& saved) {
  const File file(saved, O_RDONLY);
  bits_.resize(file.Size());
  file.ReadAt(0, bits_);
}

void DeadRows::Add(uint64_t position) {
  if (position / 8 >= bits_.size()) bits_.resize(position / 8 + 1);
  bits_[position / 8] = static_cast<char>(bits_[position / 8] | 1 << position % 8);
}

void DeadRows::Save(const std::filesystem::path& path) const { File::Scratch(path).Write(bits_); }

void RegisterDeadRows(duckdb::DatabaseInstance& database) {
  using duckdb::LogicalType;
  using OfFiles = Bound<std::vector<DeadRows>>;
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    duckdb::BinaryExecutor::Execute<uint64_t, int64_t, bool>(
        arguments.data[0], arguments.data[1], result, arguments.size(),
        [&files = OfFiles::Of(state)](uint64_t file, int64_t position) { return !files.at(file).Has(position); });
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       Arguments& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    const duckdb::Value paths = TakeLast(context, function, arguments);
    std::vector<DeadRows> files;
    embedded::FromDuckDb([&] {
      for (const duckdb::Value& path : duckdb::ListValue::GetChildren(paths)) {
        files.push_back(path.ToString().empty() ? DeadRows() : DeadRows(path.ToString()));
      }
    });
    return duckdb::make_uniq<OfFiles>(std::move(files));
  };
  duckdb::ExtensionLoader(database, "varve")
      .RegisterFunction(duckdb::ScalarFunction(
          kIsLiveName, {LogicalType::UBIGINT, LogicalType::BIGINT, LogicalType::LIST(LogicalType::VARCHAR)},
          LogicalType::BOOLEAN, run, bind));
}

std::string IsLiveSql(std::span<const std::filesystem::path> saved) {
  return fmt::format("{}(file_index, file_row_number, [{}])", kIsLiveName,
                     fmt::join(saved | std::views::transform(Literal), ", "));
}

}  // namespace varve::load
