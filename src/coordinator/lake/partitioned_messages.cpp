#include "coordinator/lake/partitioned_messages.h"

#include <algorithm>

#include "pgtypes/bytes.h"
#include "pgtypes/oids.h"
#include "pgwire/portal.h"

namespace varve::coordinator {

constexpr char kDataRow = 'D';

class PartitionedMessages::Partition : public pgtypes::Rows {
 public:
  explicit Partition(PartitionedMessages& all) : all_(all) {
    for (size_t i = 0; i < all.rows_->columns().size(); ++i) {
      if (std::ranges::contains(all.keys_, i)) continue;
      kept_.push_back(i);
      columns_.push_back(all.rows_->columns()[i]);
    }
  }

  const std::vector<pgtypes::ResultColumn>& columns() const override { return columns_; }

  size_t Encode(size_t limit, std::span<const pgtypes::Format>, std::string& out) override {
    const size_t full = out.size() + pgtypes::kEncodeBytes;
    size_t count = 0;
    for (; count < limit && out.size() < full && all_.HasRow() && all_.IsInPartition(); ++count) {
      pgtypes::AppendMessage(out, kDataRow, [&] {
        pgtypes::AppendInt(out, static_cast<int16_t>(kept_.size()));
        for (const size_t column : kept_) out += all_.fields_[column];
      });
      all_.fields_.clear();
    }
    return count;
  }

 private:
  PartitionedMessages& all_;
  std::vector<size_t> kept_;
  std::vector<pgtypes::ResultColumn> columns_;
};

PartitionedMessages::PartitionedMessages(std::unique_ptr<pgtypes::Rows> rows, std::vector<size_t> keys)
    : rows_(std::move(rows)), keys_(std::move(keys)) {
  for (const size_t key : keys_) partition_.push_back({rows_->columns()[key].name});
}

std::optional<std::vector<load::PartitionValue>> PartitionedMessages::NextPartition() {
  if (!HasRow()) return std::nullopt;
  for (size_t key = 0; key < keys_.size(); ++key) partition_[key].value = KeyText(key);
  return partition_;
}

std::unique_ptr<pgtypes::Rows> PartitionedMessages::RowsOfPartition() { return std::make_unique<Partition>(*this); }

bool PartitionedMessages::HasRow() {
  if (!fields_.empty() || has_ended_) return !has_ended_;
  if (unread_.empty()) {
    const std::vector formats(rows_->columns().size(), pgtypes::Format::kCopyText);
    messages_.clear();
    has_ended_ = rows_->Encode(pgwire::kAllRows, formats, messages_) == 0;
    if (has_ended_) return false;
    unread_ = messages_;
  }
  pgtypes::FieldReader message(unread_);
  message.Bytes(sizeof kDataRow + sizeof(int32_t));
  for (auto left = message.Int<int16_t>(); left > 0; --left) {
    const auto length = pgtypes::FieldReader(message).Int<int32_t>();
    fields_.push_back(message.Bytes(sizeof length + std::max(length, 0)));
  }
  unread_ = message.Rest();
  return true;
}

bool PartitionedMessages::IsInPartition() const {
  for (size_t key = 0; key < keys_.size(); ++key) {
    if (KeyText(key) != partition_[key].value) return false;
  }
  return true;
}

std::optional<std::string_view> PartitionedMessages::KeyText(size_t key) const {
  pgtypes::FieldReader field(fields_[keys_[key]]);
  if (field.Int<int32_t>() == pgtypes::kNullLength) return std::nullopt;
  if (rows_->columns()[keys_[key]].type != pgtypes::oid::kBool) return field.Rest();
  return field.Rest() == "t" ? "true" : "false";
}

}  // namespace varve::coordinator
