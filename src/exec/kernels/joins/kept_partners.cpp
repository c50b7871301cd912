#include "exec/kernels/joins/kept_partners.h"

#include <mutex>
#include <numeric>
#include <ranges>

#include "columns/integers.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

// Looking a whole dictionary up is repaid over several queries.
constexpr size_t kEntriesPerRow = 64;
// All rows are looked up once queries have wanted this share of them, which bounds what is done in vain.
constexpr size_t kRowsPerWantedRow = 2;

// Has room for a whole row group. Each zone is filled when a unit that has it first repays that, and then never
// changes.
struct PartnerRows {
  struct Progress {
    std::mutex mutex;
    std::vector<bool> is_filled;  // By zone.
    bool has_all = true;          // Each row so far has a partner.
  };

  PartnerRows(const KeyIndex& index, uint32_t group_rows)
      : width(index.rows() <= UINT8_MAX    ? 1
              : index.rows() <= UINT16_MAX ? 2
                                           : 4),
        size(size_t{group_rows} * width + columns::kSlackBytes) {
    progress->is_filled.resize(ZonesOf(group_rows));
  }
  size_t bytes() const { return size; }
  static size_t ZonesOf(uint32_t rows) { return (size_t{rows} + columns::kZoneRows - 1) / columns::kZoneRows; }

  uint8_t width;
  size_t size;
  std::unique_ptr<char[]> codes = std::make_unique<char[]>(size);
  std::unique_ptr<Progress> progress = std::make_unique<Progress>();
};

struct WantedRows {
  static size_t bytes() { return sizeof(size_t); }

  std::unique_ptr<std::atomic<size_t>> count = std::make_unique<std::atomic<size_t>>(0);
};

// Calls `use(first, found)` with what each batch of the rows finds.
void FindAll(const KeyIndex& index, std::span<const UnitKey::Part> parts, columns::RowRange rows, const auto& use) {
  std::vector<KeyReader> readers(parts.size());
  std::vector<Keys> key(parts.size());
  Buffer numbers, found, scratch;
  for (size_t first = rows.first; first < rows.end; first += kBatchRows) {
    const size_t count = std::min<size_t>(kBatchRows, rows.end - first);
    std::iota(numbers.get(), numbers.get() + count, static_cast<int64_t>(first));
    for (size_t i = 0; i < parts.size(); ++i) {
      key[i] = readers[i].Read(*parts[i].values, *parts[i].type, {.values = numbers.get(), .ascends = true}, count);
    }
    index.Find(key, count, scratch, found.get());
    use(first, std::span<const int64_t>(found.get(), count));
  }
}

// Returns the stretches of the unit's own rows that lack their partners. Call it with the lock held.
std::vector<columns::RowRange> UnfilledRows(const PartnerRows& partners, const UnitKey& key) {
  std::vector<columns::RowRange> unfilled;
  for (uint32_t row = 0; row < key.rows; row += columns::kZoneRows) {
    if (partners.progress->is_filled[(key.origin.part.first_row + row) / columns::kZoneRows]) continue;
    if (unfilled.empty() || unfilled.back().end != row) unfilled.push_back({row, row});
    unfilled.back().end = std::min<uint32_t>(row + columns::kZoneRows, key.rows);
  }
  return unfilled;
}

void Fill(const PartnerRows& partners, const KeyIndex& index, const UnitKey& key, columns::RowRange rows) {
  const uint32_t start = key.origin.part.first_row;
  columns::WithUnsigned(partners.width, [&]<typename Code>(Code) {
    FindAll(index, key.parts, rows, [&](size_t first, std::span<const int64_t> found) {
      std::ranges::transform(found, reinterpret_cast<Code*>(partners.codes.get()) + start + first,
                             [none = index.rows()](int64_t row) { return static_cast<Code>(row < 0 ? none : row); });
      partners.progress->has_all = partners.progress->has_all && !std::ranges::contains(found, -1);
    });
  });
  for (size_t zone = (start + rows.first) / columns::kZoneRows; zone < PartnerRows::ZonesOf(start + rows.end); ++zone)
    partners.progress->is_filled[zone] = true;
}

// Whether queries have wanted enough rows since the last time to repay looking so many up.
bool IsRepaid(Kept& kept, const std::string& name, size_t wanted, size_t rows) {
  if (wanted * kRowsPerWantedRow >= rows) return true;
  auto tally = kept.Find<WantedRows>(name);
  if (!tally) tally = IfRoom([&] { return kept.Insert(name, WantedRows()); });
  if (!tally) return false;
  const size_t so_far = *tally->count += wanted;
  if (so_far * kRowsPerWantedRow < rows) return false;
  *tally->count = 0;
  return true;
}

}  // namespace

std::shared_ptr<const EntryRows> RowsOfEntries(Kept& kept, const std::shared_ptr<const KeyIndex>& index,
                                               const Column& dictionary, const UnitOrigin& origin, uint32_t column_id,
                                               size_t rows) {
  const size_t entries = dictionary.strings.count;
  const std::string name = fmt::format("{} {} {} {}", index->serial(), origin.file, origin.row_group, column_id);
  if (auto known = kept.Find<EntryRows>(name)) return known;
  if (entries > rows * kEntriesPerRow) return nullptr;
  EntryRows all{.rows = std::vector<int32_t>(entries + simd::kPadding, -1)};
  const Column texts{
      .encoding = columns::Encoding::kPlain, .rows = dictionary.strings.count, .strings = dictionary.strings};
  const duckdb::LogicalType bytes = duckdb::LogicalType::BLOB;
  FindAll(*index, std::array{UnitKey::Part{.values = &texts, .type = &bytes}}, {0, dictionary.strings.count},
          [&](size_t first, std::span<const int64_t> found) { std::ranges::copy(found, &all.rows[first]); });
  all.has_all = !std::ranges::contains(std::span(all.rows).first(entries), -1);
  return IfRoom([&] { return kept.Insert(name, std::move(all)); });
}

std::optional<Column> RowsOfPartners(Kept& kept, const std::shared_ptr<const KeyIndex>& index, const UnitKey& key,
                                     size_t rows) {
  const UnitOrigin& origin = key.origin;
  std::string name =
      fmt::format("partners {} {} {} {}", index->serial(), origin.file, origin.row_group, origin.part.order);
  for (const UnitKey::Part& part : key.parts) name += part.name->SerializeAsString();
  std::shared_ptr<const PartnerRows> partners = kept.Find<PartnerRows>(name);
  const uint32_t end = origin.part.first_row + key.rows;
  if (origin.part.first_row % columns::kZoneRows != 0 ||
      (end % columns::kZoneRows != 0 && end != origin.part.group_rows))
    return std::nullopt;
  const bool is_new = !partners && IsRepaid(kept, "wanted " + name, rows, origin.part.group_rows);
  if (is_new) {
    const memory::WorkingFor all(memory::kNobody);
    partners = IfRoom([&] { return kept.Insert(name, PartnerRows(*index, origin.part.group_rows)); });
  }
  if (!partners) return std::nullopt;
  const std::lock_guard lock(partners->progress->mutex);
  const std::vector<columns::RowRange> unfilled = UnfilledRows(*partners, key);
  const size_t lacking =
      std::ranges::fold_left(unfilled | std::views::transform(&columns::RowRange::count), 0UZ, std::plus());
  if (!is_new && !IsRepaid(kept, "wanted " + name, rows, lacking)) return std::nullopt;
  for (const columns::RowRange stretch : unfilled) Fill(*partners, *index, key, stretch);
  return Column{.width = partners->width,
                .rows = key.rows,
                .data = partners->codes.get() + size_t{origin.part.first_row} * partners->width,
                .max_code = index->rows() - (partners->progress->has_all ? 1 : 0),
                .owner = partners};
}

}  // namespace varve::exec::kernels
