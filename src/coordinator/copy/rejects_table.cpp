#include "coordinator/copy/rejects_table.h"

#include <absl/strings/escaping.h>
#include <utf8_validity.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/files.h"
#include "base/text.h"
#include "load/csv/csv_file.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Column;

// Bytes that are no text are a common cause, and must be kept too.
std::string AsText(std::string_view bytes) {
  // Escapes make six bytes of one at worst, and the row has to fit one line.
  constexpr size_t kMostBytes = 256 << 10;
  const std::string_view kept = bytes.substr(0, kMostBytes);
  const bool is_text = utf8_range::IsStructurallyValid(bytes) && !bytes.contains('\0');
  return is_text ? std::string(kept.substr(0, utf8_range::SpanStructurallyValid(kept))) : absl::CHexEscape(kept);
}

}  // namespace

std::vector<Column> RejectsColumns() {
  std::vector<Column> columns;
  for (const std::string_view name : {"file", "line", "cause", "content"}) {
    Column& column = columns.emplace_back();
    column.set_id(columns.size());
    column.set_name(name);
    column.set_type(name == "line" ? "BIGINT" : "VARCHAR");
  }
  return columns;
}

void CheckRejectsTable(const catalog::TableDefinition& table) {
  const auto name_of = [](const Column& column) { return Lowercase(column.name()); };
  for (const Column& needed : RejectsColumns()) {
    if (std::ranges::contains(table.columns, needed.name(), name_of)) continue;
    throw Error(sqlstate::kUndefinedColumn,
                "table \"{}\" needs the columns file, line, cause and content to take rejects; name a new table to "
                "have it made",
                table.name.name);
  }
}

std::vector<catalog::pb::NewFile> WriteRejects(std::span<const load::Reject> rejects, const load::WriteTarget& target,
                                               load::Loader& loader, const std::filesystem::path& scratch_dir,
                                               const Cancellation& cancel) {
  const load::InputFile file{scratch_dir / "rejects", "rejects.jsonl"};
  load::BufferedFile lines(file.path);
  for (const load::Reject& reject : rejects) {
    const nlohmann::json row = {{"file", AsText(reject.file)},
                                {"line", reject.line},
                                {"cause", AsText(reject.cause)},
                                {"content", AsText(reject.content)}};
    lines.Write(row.dump() + '\n');
  }
  lines.Flush();
  return loader.WriteFiles({file}, target, cancel);
}

}  // namespace varve::coordinator
