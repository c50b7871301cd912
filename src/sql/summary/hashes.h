#pragma once

#include <array>
#include <cstdint>
#include <string>

// Summaries use two kinds of hash. A *selector* is cheap, and different values often share one, so it may only ever
// select more candidates. A *digest* has 128 keyed bits, and alone may say that two values are the same.
//
// Tests cut selectors to VARVE_TEST_HASH_BITS, which must change no answer. They cut digests to VARVE_TEST_DIGEST_BITS
// to plant a mistake that the check of states must find.
namespace varve::sql {

// This is a UHUGEINT, with its lower half first. Its key is the process's own, so it must not be stored.
using Digest = std::array<uint64_t, 2>;

// Gives a selector of the listed values, as a BIGINT that is not negative.
std::string SelectorText(const std::string& values);
// Returns a selector that is made of the hash.
int64_t SelectorOf(uint64_t hash);
// Gives the digest of a text that is not NULL.
std::string DigestText(const std::string& text);

}  // namespace varve::sql
