#include "load/sources/arrow_schema.h"

#include <absl/strings/escaping.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>

namespace varve::load {
namespace {

// The fields of the FlatBuffers tables in Arrow's Message.fbs and Schema.fbs.
constexpr size_t kMessageHeader = 2;
constexpr size_t kSchemaFields = 1;
constexpr size_t kFieldTypeTag = 2;
constexpr size_t kFieldType = 3;
constexpr size_t kFieldChildren = 5;
constexpr size_t kFieldNotes = 6;
constexpr size_t kNoteKey = 0;
constexpr size_t kNoteValue = 1;
constexpr size_t kTimestampZone = 1;
constexpr size_t kDurationUnit = 0;
constexpr size_t kIntBits = 0;
constexpr size_t kIntIsSigned = 1;
constexpr uint8_t kIntTag = 2;
constexpr uint8_t kTimestampTag = 10;
constexpr uint8_t kDurationTag = 18;
constexpr auto kPlacesOfUnits = std::to_array<uint32_t>({0, 3, 6, 9});
constexpr size_t kDefaultUnit = 1;

constexpr uint32_t kContinuationMark = 0xFFFFFFFF;
constexpr size_t kMostDepth = 100;
constexpr size_t kLongestNote = 100;

// Throws std::out_of_range for a malformed one.
class SchemaWalk {
 public:
  explicit SchemaWalk(std::string_view message) : bytes_(message) {
    const size_t root = Follow(At<uint32_t>(0) == kContinuationMark ? 8 : 4);
    AddFields(Slot(Follow(Slot(root, kMessageHeader)), kSchemaFields), 0);
  }

  std::vector<ArrowLeaf> leaves;

 private:
  template <typename T>
  T At(size_t offset) const {
    T value;
    if (bytes_.substr(offset).size() < sizeof value) throw std::out_of_range("cut short");
    std::memcpy(&value, bytes_.data() + offset, sizeof value);
    return value;
  }

  size_t Follow(size_t offset) const { return offset + At<uint32_t>(offset); }

  // Where a table's field is, or 0 if it is absent.
  size_t Slot(size_t table, size_t field) const {
    const size_t vtable = table - At<int32_t>(table);
    const size_t entry = 4 + 2 * field;
    const uint16_t offset = entry < At<uint16_t>(vtable) ? At<uint16_t>(vtable + entry) : 0;
    return offset == 0 ? 0 : table + offset;
  }

  template <typename T>
  T Scalar(size_t slot) const {
    return slot == 0 ? 0 : At<T>(slot);
  }

  // Of a vector or a string.
  uint32_t Length(size_t slot) const { return slot == 0 ? 0 : At<uint32_t>(Follow(slot)); }

  std::string_view Text(size_t slot) const { return slot == 0 ? "" : bytes_.substr(Follow(slot) + 4, Length(slot)); }

  std::string_view NoteOf(size_t field, std::string_view key) {
    const size_t notes = Slot(field, kFieldNotes);
    for (size_t i = 0; i < Length(notes); ++i) {
      if (++visited_ > bytes_.size()) throw std::out_of_range("notes are shared");
      const size_t note = Follow(Follow(notes) + 4 + 4 * i);
      if (Text(Slot(note, kNoteKey)) == key) return Text(Slot(note, kNoteValue)).substr(0, kLongestNote);
    }
    return "";
  }

  void AddFields(size_t slot, size_t depth) {
    for (size_t i = 0; i < Length(slot); ++i) {
      if (depth > kMostDepth || ++visited_ > bytes_.size()) throw std::out_of_range("fields are shared");
      const size_t field = Follow(Follow(slot) + 4 + 4 * i);
      if (const size_t children = Slot(field, kFieldChildren); Length(children) > 0) {
        AddFields(children, depth + 1);
        continue;
      }
      const size_t tag_slot = Slot(field, kFieldTypeTag);
      const uint8_t tag = tag_slot == 0 ? 0 : At<uint8_t>(tag_slot);
      const size_t type = Follow(Slot(field, kFieldType));
      ArrowLeaf& leaf = leaves.emplace_back(tag == kTimestampTag && Length(Slot(type, kTimestampZone)) > 0);
      if (tag == kIntTag && Scalar<int32_t>(Slot(type, kIntBits)) == 128) {
        leaf.int128_is_signed = Scalar<uint8_t>(Slot(type, kIntIsSigned)) != 0;
      }
      if (NoteOf(field, "ARROW:extension:name") == "pandas.period")
        leaf.pandas_period = NoteOf(field, "ARROW:extension:metadata");
      if (tag != kDurationTag) continue;
      const size_t unit = Slot(type, kDurationUnit);
      leaf.duration_places = kPlacesOfUnits.at(unit == 0 ? kDefaultUnit : At<uint16_t>(unit));
    }
  }

  const std::string_view bytes_;
  size_t visited_ = 0;
};

}  // namespace

std::vector<ArrowLeaf> ArrowLeaves(std::string_view base64) {
  std::string message;
  if (base64.empty() || !absl::Base64Unescape(base64, &message)) return {};
  try {
    return SchemaWalk(message).leaves;
  } catch (const std::out_of_range&) {
    return {};
  }
}

}  // namespace varve::load
