#include "exec/kernels/joins/kept_partners.h"

#include <numeric>

#include "columns/integers.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

// Looking a whole dictionary up is repaid over several queries.
constexpr size_t kEntriesPerRow = 64;
// All rows are looked up once queries have wanted this share of them, which bounds what is done in vain.
constexpr size_t kRowsPerWantedRow = 2;

struct PartnerRows {
  size_t bytes() const { return codes.size(); }

  std::vector<char> codes;
  uint8_t width = 0;
  bool has_all = true;
};

struct WantedRows {
  static size_t bytes() { return sizeof(size_t); }

  std::unique_ptr<std::atomic<size_t>> count = std::make_unique<std::atomic<size_t>>(0);
};

// Calls `use(first, found)` with what each batch of the first `rows` rows finds.
void FindAll(const KeyIndex& index, std::span<const UnitKey::Part> parts, size_t rows, const auto& use) {
  std::vector<KeyReader> readers(parts.size());
  std::vector<Keys> key(parts.size());
  Buffer numbers, found, scratch;
  for (size_t first = 0; first < rows; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, rows - first);
    std::iota(numbers.get(), numbers.get() + count, static_cast<int64_t>(first));
    for (size_t i = 0; i < parts.size(); ++i) {
      key[i] = readers[i].Read(*parts[i].values, *parts[i].type, {.values = numbers.get(), .ascends = true}, count);
    }
    index.Find(key, count, scratch, found.get());
    use(first, std::span<const int64_t>(found.get(), count));
  }
}

PartnerRows FindPartners(const KeyIndex& index, const UnitKey& key) {
  PartnerRows partners{.width = static_cast<uint8_t>(index.rows() <= UINT8_MAX    ? 1
                                                     : index.rows() <= UINT16_MAX ? 2
                                                                                  : 4)};
  partners.codes.resize(size_t{key.rows} * partners.width + columns::kSlackBytes);
  columns::WithUnsigned(partners.width, [&]<typename Code>(Code) {
    FindAll(index, key.parts, key.rows, [&](size_t first, std::span<const int64_t> found) {
      std::ranges::transform(found, reinterpret_cast<Code*>(partners.codes.data()) + first,
                             [none = index.rows()](int64_t row) { return static_cast<Code>(row < 0 ? none : row); });
      partners.has_all = partners.has_all && !std::ranges::contains(found, -1);
    });
  });
  return partners;
}

bool IsRepaid(Kept& kept, const std::string& name, size_t wanted, const UnitKey& key) {
  const size_t group_rows = key.origin.part.group_rows;
  const bool is_whole = key.origin.part.is_whole;
  if (is_whole && wanted * kRowsPerWantedRow >= group_rows) return true;
  auto tally = kept.Find<WantedRows>(name);
  if (!tally) tally = IfRoom([&] { return kept.Insert(name, WantedRows()); });
  if (!tally) return false;
  const size_t so_far = *tally->count += wanted;
  if (so_far * kRowsPerWantedRow < group_rows || !is_whole) return false;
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
  FindAll(*index, std::array{UnitKey::Part{.values = &texts, .type = &bytes}}, entries,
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
  if (!partners && IsRepaid(kept, "wanted " + name, rows, key)) {
    const memory::WorkingFor all(memory::kNobody);
    partners = IfRoom([&] { return kept.Insert(name, FindPartners(*index, key)); });
  }
  if (!partners) return std::nullopt;
  return Column{.width = partners->width,
                .rows = key.rows,
                .data = partners->codes.data() + size_t{origin.part.first_row} * partners->width,
                .max_code = index->rows() - (partners->has_all ? 1 : 0),
                .owner = partners};
}

}  // namespace varve::exec::kernels
