#include "scan/unit_columns.h"

#include <algorithm>

#include "base/hash.h"
#include "base/require.h"
#include "cache/entry_name.h"
#include "catalog/files/scan_entry.h"
#include "columns/encoder.h"
#include "columns/layout.h"
#include "scan/candidates.h"
#include "scan/direct_form.h"
#include "scan/needles.h"
#include "scan/region_rows.h"
#include "sql/hidden_columns.h"

namespace varve::scan {
namespace {

// No form is larger than its uncompressed pages and this much for each row.
constexpr uint64_t kMostBytesPerRow = 16;

columns::RowBits FirstBits(uint32_t count) {
  columns::RowBits bits{};
  std::fill_n(bits.begin(), count / 64, ~uint64_t{0});
  if (count % 64 != 0) bits[count / 64] = (uint64_t{1} << (count % 64)) - 1;
  return bits;
}

std::string_view AsBytes(auto numbers) { return {reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes()}; }

}  // namespace

UnitColumns::UnitColumns(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                         const ScanRequest& request, Convert convert, Reorderer* reorderer)
    : context_(context),
      chunks_(chunks),
      footers_(footers),
      reads_(request.reads),
      request_(request.sealed ? *request.sealed : ScanColumnsOf(request)),
      convert_(convert),
      is_last_read_(request.is_last_read),
      only_rows_(request.only_rows),
      reorderer_(request.allows_any_order ? reorderer : nullptr),
      slots_(request_.size()) {}

void UnitColumns::CountUnread() {
  for (size_t position = 0; position < plan_.columns.size(); ++position) {
    const ColumnPlan& step = plan_.columns[position];
    if (step.first_chunk) NoteHeat(position);
    if (!step.first_chunk || slots_[position].looked_up) continue;
    for (size_t leaf = 0; leaf < step.source->leaf_count; ++leaf) bytes_->Touch(plan_.chunks[*step.first_chunk + leaf]);
  }
}

void UnitColumns::NoteHeat(size_t position) {
  const catalog::pb::DataFile& file = bytes_->file();
  if (is_last_read_) return footers_.heat().Forget(file.id());
  if (!reads_->is_for_statement) return;
  const HeatMap::Read read{row_group_, reads_->placement_key_of ? reads_->placement_key_of(file.id()) : 0,
                           reads_->is_joined && reads_->is_joined(file.id())};
  const ScanColumn& asked = request_[position];
  footers_.heat().NoteRead(file, footer_->schema->kind(), asked.id, asked.type_text, read, [&] {
    uint64_t bytes = 0;
    for (const RowGroupInfo& group : footer_->row_groups) {
      for (const ChunkInfo& chunk : group.ChunksOf(*plan_.columns[position].source)) bytes += chunk.range.length;
    }
    return bytes;
  });
}

uint32_t UnitColumns::Start(const columns::Unit& unit) {
  if (!unit.file.has_mask() && !unit.file.has_except()) return StartStored(unit, {.only = only_rows_});
  LiveRows live = footers_.masks().LiveRowsOf(unit.file, reads_);
  if (only_rows_) live.only = only_rows_;
  return StartStored(Unmasked(unit), live);
}

uint32_t UnitColumns::StartStored(const columns::Unit& unit, const LiveRows& live) {
  CountUnread();
  plan_ = {};
  ordered_.reset();
  excluded_.Reset(0);
  for (Slot& slot : slots_) {
    slot.looked_up = slot.filter_started = false;
    slot.column.reset();
    slot.pages.reset();
  }
  filtered_.clear();
  row_group_ = unit.row_group;
  row_count_ = next_row_ = 0;
  may_be_reordered_ = reorderer_ != nullptr && !unit.copy && !live.only && catalog::IsWhole(unit.file);
  if (NeedsNoRead(request_, unit) && !live.dead && !live.only) {
    plan_.columns.resize(request_.size());
    return row_count_ = unit.file.row_count();
  }
  footer_ = footers_.Get(bytes_.emplace(chunks_, unit.file, reads_));
  ChooseMeasures(request_, *footer_->schema);
  const RowGroupInfo& group = footer_->row_groups.at(row_group_);
  const ScanOptions options{.fewer_rows = convert_ == Convert::kAlways, .any_order = may_be_reordered_};
  std::optional<UnitPlan> plan;
  if (live.MayBeWithin(group.first_row, group.rows)) plan = PlanUnit(request_, *footer_, unit, *bytes_, options);
  if (plan) plan_ = std::move(*plan);
  bytes_->Reach(group.range(), plan_.chunks);
  if (!plan) return 0;
  if (TakesNotes()) {
    notes_.StartUnit(*footer_, plan_, request_);
    reorderer_->CountScan(*footer_, unit, plan_.order);
  }

  for (size_t position = 0; position < request_.size(); ++position) {
    const ColumnPlan& step = plan_.columns[position];
    if (step.lacks_bloom) NoteSearch(position, unit);
    const bool has_optional = step.source != nullptr && request_[position].filter != nullptr;
    if (step.needs_filter || has_optional) filtered_.push_back(position);
  }
  std::ranges::sort(filtered_, {},
                    [&](size_t at) { return std::pair(slots_[at].rows_passed / slots_[at].rows_tested, at); });
  row_count_ = plan_.rows.count();
  for (const auto [key, position] : plan_.lacking_runs) {
    const std::vector<uint8_t> buckets = plan_.order->keys[key].map->BucketsOf(Get(position));
    KeepBucketRuns(std::span(buckets).first(row_count_), *plan_.order, key, unit, chunks_.cache());
  }
  Exclude(unit, live);
  if (!unit.file.region().empty()) KeepRegion(unit);
  return row_count_;
}

// A column that the memory cannot keep gains the most by a Bloom filter, and its search reads it anyway.
void UnitColumns::NoteSearch(size_t position, const columns::Unit& unit) {
  const ColumnPlan& step = plan_.columns[position];
  std::optional<columns::Column> values;
  if (step.form && columns::HeaderOf(step.form->bytes)->is_sparse == 0) {
    values = columns::View(*step.form);
  } else if (plan_.searched_in_vain == position && plan_.rows.count() == plan_.group_rows) {
    if (const columns::Column* read = Find(position)) values = *read;
  }
  if (values) CountSearch(request_[position], *footer_, unit, chunks_.cache(), step, *values);
}

void UnitColumns::Exclude(const columns::Unit& unit, const LiveRows& live) {
  excluded_.Reset(row_count_);
  if (unit.copy) {
    const auto open = [this](catalog::ColumnId id) {
      return std::make_unique<UnitColumns>(context_, chunks_, footers_,
                                           ScanRequest{.columns = {sql::HiddenColumn(id)}, .reads = reads_},
                                           Convert::kAlways);
    };
    if (!copy_exclusion_) copy_exclusion_.emplace(open, chunks_.cache(), footers_.masks(), reads_);
    copy_exclusion_->Apply(unit, plan_, excluded_);
  }
  const RowGroupInfo& group = footer_->row_groups[row_group_];
  const uint64_t first = group.first_row + plan_.rows.first;
  if (live.only) excluded_.AddAllBut(live.only->Within(first, row_count_), first);
  if (!live.dead) return;
  const std::span<const uint32_t> dead = live.dead->Within(group.first_row, group.rows);
  if (!plan_.order || dead.empty()) return excluded_.AddAll(dead, first);
  const cache::Chunk places = PlacesOf(dead);
  excluded_.AddAll({reinterpret_cast<const uint32_t*>(places.bytes.data()), dead.size()}, plan_.rows.first);
}

void UnitColumns::KeepRegion(const columns::Unit& unit) {
  if (!region_ || region_->region() != unit.file.region()) {
    region_ = std::make_shared<RegionRows>(context_, chunks_, footers_, reads_, unit.file.region());
  }
  if (region_->ExcludeOthers(unit, plan_.rows, excluded_)) return;
  // Readers count a unit's live rows as its rows less the excluded ones, so the two must describe the same rows.
  row_count_ = 0;
  excluded_.Reset(0);
}

// Named by content, since a file's next mask leaves most row groups as they were.
cache::Chunk UnitColumns::PlacesOf(std::span<const uint32_t> positions) {
  const columns::Unit unit{bytes_->file(), row_group_};
  const std::array<uint64_t, 3> part = {(uint64_t{row_group_} << 32) | positions.size(), plan_.order->id,
                                        HashBytes(AsBytes(positions))};
  const std::string name = cache::EntryName(cache::EntryKind::kPlaces, unit.file.id(), AsBytes(std::span(part)));
  if (std::optional<cache::Chunk> known = chunks_.cache().Get(name)) {
    chunks_.cache().Touch(name);
    return *std::move(known);
  }
  if (!ordered_) ordered_.emplace(context_, chunks_, footers_, reads_, unit, plan_.order);
  const memory::WorkingFor shared(memory::kNobody);
  const auto places = std::make_shared<const std::vector<uint32_t>>(
      ordered_->PlacesOf(positions, footer_->row_groups[row_group_].first_row));
  cache::Chunk chunk{AsBytes(std::span(*places)), places};
  chunks_.cache().KeepInMemory(name, chunk, {.uses = cache::Heat::kHotUses});
  return chunk;
}

bool UnitColumns::Settles(uint32_t join) const {
  for (const auto [asked, step] : std::views::zip(request_, plan_.columns)) {
    if (step.is_settled && asked.key_filter->join == join) return true;
  }
  return false;
}

void UnitColumns::NoteFilter(size_t position, double passing_share) {
  const std::optional<columns::Column>& column = slots_[position].column;
  if (TakesNotes() && column) notes_.Note(plan_, position, request_[position], *column, passing_share);
}

const columns::Column& UnitColumns::Get(size_t position) {
  const columns::Column* column = Find(position);
  VARVE_REQUIRE(column != nullptr);
  return *column;
}

const columns::Column* UnitColumns::Find(size_t position) {
  Slot& slot = slots_[position];
  const duckdb::LogicalType& type = request_[position].type;
  if (!slot.looked_up && request_[position].id != 0 && columns::HasScanReadyForm(type)) {
    const ColumnPlan& step = plan_.columns[position];
    if (step.source != nullptr) {
      if (auto form = ReadForm(position)) slot.column = columns::ViewPart(std::move(*form), plan_.rows);
    } else if (step.counts_up) {
      slot.column = columns::CountingColumn(step.constant.GetValue<int64_t>() + plan_.rows.first, row_count_);
    } else {
      slot.column = columns::ConstantColumn(step.constant.IsNull() ? duckdb::Value(type) : step.constant, row_count_);
    }
  }
  slot.looked_up = true;
  return slot.column ? &*slot.column : nullptr;
}

void UnitColumns::TakeUp(size_t position) {
  if (plan_.columns[position].is_settled) request_[position].key_filter->key_is_read = true;
  const size_t known = plan_.chunks.size();
  for (size_t other = 0; other < request_.size(); ++other) {
    ColumnPlan& step = plan_.columns[other];
    if (!step.is_put_off || step.source == nullptr || (step.is_settled && other != position)) continue;
    step.is_put_off = false;
    FindForm(request_[other], other, *footer_, {bytes_->file(), row_group_}, chunks_.cache(), Now(), plan_);
  }
  bytes_->FetchTogether(std::span(plan_.chunks).subspan(known));
}

std::optional<cache::Chunk> UnitColumns::ReadForm(size_t position) {
  const ColumnPlan& step = plan_.columns[position];
  if (step.is_put_off) TakeUp(position);
  if (!step.first_chunk) {
    reads_->bytes_from_cache += footer_->row_groups[row_group_].chunks[step.source->first_leaf].range.length;
    return step.form;
  }
  const cache::ChunkId& id = plan_.chunks[*step.first_chunk];
  if (step.is_reordered || !id.needed.is_whole()) {
    const std::optional<FileBytes::FormPart> own = bytes_->ReadOwnForm(id, plan_.rows);
    if (own && Accept(position, id, *own, plan_.order)) return own;
  }
  if (!plan_.order) return ReadInFileOrder(position, id);

  // The other columns are in this order, and may have been read already.
  const columns::Unit unit{bytes_->file(), row_group_};
  if (!ordered_) ordered_.emplace(context_, chunks_, footers_, reads_, unit, plan_.order);
  cache::Chunk whole = *ReadInFileOrder(position, {id.file, id.range, FormName(request_[position], unit, nullptr)});
  return ordered_->Make(request_[position], columns::ViewPart(std::move(whole), {0, plan_.group_rows}));
}

bool UnitColumns::Accept(size_t position, const cache::ChunkId& id, const FileBytes::FormPart& form,
                         const OrderPtr& order) {
  const std::optional<columns::Header> header = columns::HeaderOf(form.bytes);
  if (!header || header->rows != plan_.group_rows) {
    chunks_.cache().Erase(id.form);
    return false;
  }
  const ScanColumn& asked = request_[position];
  const Instant now = Now();
  const ResidentForms::Key key{row_group_, plan_.columns[position].source->first_leaf, asked.type_hash, IdOf(order)};
  if (form.is_whole) footer_->resident->Remember(key, form, now);
  if (form.reused && reorderer_ != nullptr)
    footer_->schema->columns_to_reorder().NoteReuse(asked.id, asked.type_text, now);
  return true;
}

std::optional<cache::Chunk> UnitColumns::ReadInFileOrder(size_t position, const cache::ChunkId& id) {
  const ChunkInfo& chunk = footer_->row_groups[row_group_].chunks[plan_.columns[position].source->first_leaf];
  cache::Found found = bytes_->Read(id, chunk.checksum);
  if (found.is_form) {
    if (Accept(position, id, {found}, nullptr)) return found;
    found = bytes_->Read({id.file, id.range}, chunk.checksum);
  }
  const uint64_t most_bytes = chunk.uncompressed_bytes + kMostBytesPerRow * plan_.group_rows;
  // A form that is made anyway takes no more of the disk than its chunk.
  const bool keep = !is_last_read_ && (convert_ == Convert::kAlways ? chunks_.cache().Admits(most_bytes)
                                                                    : chunks_.Deserves(found, most_bytes));
  slots_[position].pages = std::move(found);
  if (!keep && convert_ == Convert::kIfKept) return std::nullopt;
  const memory::WorkingFor owner(keep ? memory::kNobody : memory::CurrentOwner());
  cache::Chunk form = Encode(position);
  if (keep) bytes_->Keep(id, form);
  return form;
}

cache::Chunk UnitColumns::Encode(size_t position) {
  const FileColumn& source = *plan_.columns[position].source;
  const ChunkInfo& chunk = footer_->row_groups[row_group_].chunks[source.first_leaf];
  std::optional<cache::Chunk>& pages = slots_[position].pages;
  if (auto form = MakeFormDirectly(pages->bytes, chunk, *source.schema, request_[position].type, plan_.group_rows)) {
    pages.reset();
    return *std::move(form);
  }
  const std::unique_ptr<ColumnDecoder> decoder = NewDecoder(position);
  columns::Encoder encoder(request_[position].type, plan_.group_rows);
  if (chunk.null_count == 0) encoder.ExpectNoNulls();
  duckdb::DataChunk values;
  values.Initialize(context_, {request_[position].type});
  for (uint32_t first = 0; first < plan_.group_rows; first += STANDARD_VECTOR_SIZE) {
    const uint32_t count = std::min<uint32_t>(STANDARD_VECTOR_SIZE, plan_.group_rows - first);
    values.Reset();
    decoder->Read({.total = count, .count = count}, values.data[0]);
    encoder.Append(values.data[0], count);
  }
  return columns::WithoutNulls(encoder.Finish());
}

std::unique_ptr<ColumnDecoder> UnitColumns::NewDecoder(size_t position) {
  const ColumnPlan& step = plan_.columns[position];
  if (step.is_put_off) TakeUp(position);
  std::vector<cache::Chunk> pages;
  if (auto read = std::exchange(slots_[position].pages, std::nullopt)) pages.push_back(std::move(*read));
  for (const ChunkInfo& chunk : footer_->row_groups[row_group_].ChunksOf(*step.source).subspan(pages.size())) {
    pages.push_back(bytes_->Read(plan_.chunks[*step.first_chunk + pages.size()], chunk.checksum));
  }
  return std::make_unique<ColumnDecoder>(context_, bytes_->file().id(), *footer_, row_group_, *step.source,
                                         std::move(pages));
}

ColumnFilter* UnitColumns::FilterOf(size_t position) {
  Slot& slot = slots_[position];
  if (slot.filter_started) return slot.filter.get();
  const columns::Column* column = Find(position);
  if (column == nullptr) return nullptr;
  const ScanColumn& asked = request_[position];
  if (!slot.filter) slot.filter = std::make_unique<ColumnFilter>(context_, *asked.filter, asked.type);
  slot.filter->Start(*column);
  slot.filter_started = true;
  return slot.filter.get();
}

void UnitColumns::CountTested(size_t position, uint32_t tested, uint32_t passed) {
  slots_[position].rows_tested += tested;
  slots_[position].rows_passed += passed;
}

bool UnitColumns::SkipZones() {
  for (const size_t position : filtered_) {
    const ColumnFilter* filter = FilterOf(position);
    const uint32_t row = filter == nullptr ? next_row_ : std::min(filter->SkipZones(next_row_), row_count_);
    CountTested(position, row - next_row_, 0);
    next_row_ = row;
    if (row == row_count_) return false;
  }
  return true;
}

columns::Rows UnitColumns::NextRows() {
  while (next_row_ < row_count_) {
    reads_->cancel.ThrowIfCanceled();
    if (!SkipZones()) break;
    const uint32_t count = std::min<uint32_t>(STANDARD_VECTOR_SIZE, row_count_ - next_row_);
    const columns::Rows rows = Select(std::exchange(next_row_, next_row_ + count), count);
    if (rows.count != 0) return rows;
  }
  return {};
}

columns::Rows UnitColumns::Select(uint32_t first, uint32_t count) {
  columns::Rows rows{first, count};
  columns::RowBits bits = FirstBits(count);
  if (!excluded_.words().empty()) {
    for (auto [kept, hidden] : std::views::zip(bits, excluded_.words().subspan(first / 64))) kept &= ~hidden;
    rows.count = columns::CountSetBits(bits.data(), bits.size());
    if (rows.count == 0) return rows;
  }
  for (const size_t position : filtered_) {
    ColumnFilter* filter = FilterOf(position);
    if (filter == nullptr) continue;
    filter->Narrow(first, count, bits);
    const uint32_t tested = std::exchange(rows.count, columns::CountSetBits(bits.data(), bits.size()));
    CountTested(position, tested, rows.count);
    if (rows.count == 0) return rows;
  }
  if (rows.count < count) {
    columns::ListSetBits(bits.data(), bits.size(), offsets_.data());
    rows.offsets = offsets_.data();
  }
  for (const size_t position : filtered_) {
    ColumnFilter* filter = FilterOf(position);
    if (filter == nullptr || !filter->needs_refining()) continue;
    const uint32_t tested = std::exchange(rows.count, filter->Refine(rows, offsets_.data()));
    slots_[position].rows_passed -= tested - rows.count;
    if (rows.count == 0) return rows;
    if (rows.count < count) rows.offsets = offsets_.data();
  }
  return rows;
}

}  // namespace varve::scan
