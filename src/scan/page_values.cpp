#include "scan/page_values.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <utility>

#include "base/packed_bits.h"

namespace varve::scan {
namespace {

// Eight codes fill whole bytes, so every shift within such a group is a constant.
constexpr size_t kGroup = 8;
// So many are unpacked at a time, and stay in the processor's first cache until they are used.
constexpr size_t kBatch = 256;
constexpr uint64_t kMostValuesInBlock = 1 << 20;

template <typename Word, size_t kBits, size_t kIndex>
Word CodeOfGroup(const char* group) {
  if constexpr (kBits == 0) {
    return 0;
  } else {
    constexpr size_t kBit = kIndex * kBits;
    std::conditional_t<kBit % 8 + kBits <= 64, uint64_t, unsigned __int128> window;
    std::memcpy(&window, group + kBit / 8, sizeof window);
    return static_cast<uint64_t>(window >> kBit % 8) & (~uint64_t{0} >> (64 - kBits));
  }
}

template <typename Word, size_t kBits>
void UnpackGroups(const char* packed, size_t groups, Word* out) {
  for (; groups > 0; --groups, packed += kBits, out += kGroup) {
    [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
      ((out[kIndex] = CodeOfGroup<Word, kBits, kIndex>(packed)), ...);
    }(std::make_index_sequence<kGroup>());
  }
}

// Calls `take` with `count` codes, in batches. `packed` has their whole groups, and `bits` fit into a Word.
template <typename Word>
bool Unpack(const char* packed, uint32_t bits, size_t count, std::predicate<std::span<const Word>> auto take) {
  static constexpr auto kByBits = []<size_t... kBits>(std::index_sequence<kBits...>) {
    return std::array{&UnpackGroups<Word, kBits>...};
  }(std::make_index_sequence<8 * sizeof(Word) + 1>());
  std::array<Word, kBatch> batch;
  for (size_t done = 0; done < count; done += kBatch, packed += kBatch / kGroup * bits) {
    const size_t size = std::min(kBatch, count - done);
    kByBits[bits](packed, (size + kGroup - 1) / kGroup, batch.data());
    if (!take(std::span<const Word>(batch.data(), size))) return false;
  }
  return true;
}

std::optional<uint64_t> TakeNumber(std::string_view& page) {
  uint64_t number = 0;
  for (int shift = 0; shift < 64 && !page.empty(); shift += 7) {
    const auto byte = static_cast<uint8_t>(page.front());
    page.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
  return std::nullopt;
}

std::optional<uint64_t> TakeSignedNumber(std::string_view& page) {
  return TakeNumber(page).transform([](uint64_t folded) { return (folded >> 1) ^ -(folded & 1); });
}

// Walks through `count` codes. `on_run` gets a code and its repeats, and `on_packed` the bytes of so many codes.
bool ForEachStretch(std::string_view page, uint32_t bits, size_t count, const auto& on_run, const auto& on_packed) {
  if (bits > 32) return false;
  while (count > 0) {
    const uint64_t header = TakeNumber(page).value_or(0);
    if (header < 2 || header > UINT32_MAX) return false;
    const bool is_packed = header % 2 == 1;
    const size_t size = std::min<size_t>(header / 2 * (is_packed ? kGroup : 1), count);
    const size_t bytes = is_packed ? (size + kGroup - 1) / kGroup * bits : PackedBytes(1, static_cast<int>(bits));
    if (bytes > page.size()) return false;
    uint32_t code = 0;
    if (!is_packed) std::memcpy(&code, page.data(), bytes);
    if (!(is_packed ? on_packed(page.begin(), size) : on_run(code, size))) return false;
    page.remove_prefix(bytes);
    count -= size;
  }
  return true;
}

// `value_of` is asked only for codes below `limit`.
template <typename Word>
bool DecodeBelow(std::string_view page, uint32_t bits, uint64_t limit, std::span<Word> out, const auto& value_of) {
  Word* next = out.data();
  const auto on_run = [&](uint32_t code, size_t size) {
    if (code < limit) next = std::fill_n(next, size, value_of(code));
    return code < limit;
  };
  const auto on_batch = [&](std::span<const uint32_t> codes) {
    Word* to = std::exchange(next, next + codes.size());
    for (const uint32_t code : codes) {
      if (code >= limit) [[unlikely]]
        return false;
      *to++ = value_of(code);
    }
    return true;
  };
  const auto on_packed = [&](const char* packed, size_t size) {
    return Unpack<uint32_t>(packed, bits, size, on_batch);
  };
  return ForEachStretch(page, bits, out.size(), on_run, on_packed);
}

template <typename Word>
bool DecodeEntriesOf(std::string_view page, uint32_t bits, std::span<const Word> dictionary, std::span<Word> out) {
  const auto entry_of = [entries = dictionary.data()](uint32_t code) { return entries[code]; };
  return DecodeBelow(page, bits, dictionary.size(), out, entry_of);
}

template <typename Word>
bool DecodeDeltasOf(std::string_view page, std::span<Word> out) {
  const uint64_t block_values = TakeNumber(page).value_or(0);
  const uint64_t parts = TakeNumber(page).value_or(0);
  const std::optional<uint64_t> count = TakeNumber(page);
  const std::optional<uint64_t> first = TakeSignedNumber(page);
  if (!first || count < out.size() || block_values > kMostValuesInBlock || parts == 0 || parts > block_values)
    return false;
  const uint64_t part_values = block_values / parts;
  if (block_values % parts != 0 || part_values % kGroup != 0) return false;
  out.front() = *first;
  for (Word *last = out.data(), *const end = &out.back(); last != end;) {
    const std::optional<uint64_t> least_step = TakeSignedNumber(page);
    if (!least_step || page.size() < parts) return false;
    const std::string_view widths = page.substr(0, parts);
    page.remove_prefix(parts);
    const auto add_up = [&last, least = static_cast<Word>(*least_step)](std::span<const Word> steps) {
      Word* to = std::exchange(last, last + steps.size());
      for (Word value = *to; const Word step : steps) *++to = value += step + least;
      return true;
    };
    for (size_t part = 0; part < parts && last != end; ++part) {
      const auto bits = static_cast<uint8_t>(widths[part]);
      const size_t bytes = part_values / kGroup * bits;
      if (bits > 8 * sizeof(Word) || bytes > page.size()) return false;
      Unpack<Word>(page.begin(), bits, std::min<size_t>(part_values, end - last), add_up);
      page.remove_prefix(bytes);
    }
  }
  return true;
}

}  // namespace

bool DecodeCodes(std::string_view page, uint32_t bits, std::span<uint32_t> codes) {
  return DecodeBelow(page, bits, UINT64_MAX, codes, std::identity());
}

bool DecodeEntries(std::string_view page, uint32_t bits, std::span<const uint32_t> dictionary,
                   std::span<uint32_t> out) {
  return DecodeEntriesOf(page, bits, dictionary, out);
}

bool DecodeEntries(std::string_view page, uint32_t bits, std::span<const uint64_t> dictionary,
                   std::span<uint64_t> out) {
  return DecodeEntriesOf(page, bits, dictionary, out);
}

bool DecodeFlags(std::string_view page, size_t first, size_t count, std::span<uint64_t> bitmap) {
  const auto append = [&](size_t size, const auto& word_at) {
    for (size_t done = 0; done < size; done += 64) {
      const size_t taken = std::min<size_t>(64, size - done);
      const uint64_t word = word_at(done / 64) & (~uint64_t{0} >> (64 - taken));
      bitmap[first / 64] |= word << first % 64;
      bitmap[first / 64 + 1] |= word >> 1 >> (63 - first % 64);
      first += taken;
    }
  };
  const auto on_run = [&](uint32_t flag, size_t size) {
    append(size, [flag](size_t) { return -uint64_t{flag}; });
    return flag <= 1;
  };
  const auto on_packed = [&](const char* packed, size_t size) {
    append(size, [packed](size_t index) {
      uint64_t word = 0;
      std::memcpy(&word, packed + index * sizeof word, sizeof word);
      return word;
    });
    return true;
  };
  return ForEachStretch(page, 1, count, on_run, on_packed);
}

bool DecodeBooleans(std::string_view page, std::span<uint8_t> out) {
  if (page.size() < PackedBytes(out.size(), 1)) return false;
  const size_t whole = out.size() / kGroup;
  for (size_t group = 0; group < whole; ++group) {
    // Each byte of the word gets its own bit, which the addition then carries to that byte's highest.
    const uint64_t spread = (static_cast<uint8_t>(page[group]) * 0x0101010101010101U) & 0x8040201008040201U;
    const uint64_t bytes = ((spread + 0x7f7f7f7f7f7f7f7fU) >> 7) & 0x0101010101010101U;
    std::memcpy(&out[group * kGroup], &bytes, sizeof bytes);
  }
  for (size_t i = whole * kGroup; i < out.size(); ++i) out[i] = (page[whole] >> i % kGroup) & 1;
  return true;
}

bool DecodeDeltas(std::string_view page, std::span<uint32_t> out) { return out.empty() || DecodeDeltasOf(page, out); }
bool DecodeDeltas(std::string_view page, std::span<uint64_t> out) { return out.empty() || DecodeDeltasOf(page, out); }

}  // namespace varve::scan
