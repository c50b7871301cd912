#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "store/s3_client.h"

namespace varve::cluster {

// Secrets travel in files, which are refused if every user may read them. No error quotes their content.

// The file's content without its final line break.
std::string ReadPassword(const std::filesystem::path& file);
// Also refuses one that is short enough to guess.
std::string ReadClusterSecret(const std::filesystem::path& file);
std::string NewSecret();

// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, if the first two are set.
std::optional<store::Credentials> StoreKeysFromEnvironment();
// From lines of NAME=VALUE for the same variables; with an empty path, from the environment. In both, VARVE_STORE_ROLE
// asks for a role's keys instead.
store::Credentials ReadStoreKeys(const std::filesystem::path& file);
// This tells whether the file names the environment's keys or role. It fetches none, since the file's may be gone.
bool AgreesWithEnvironment(const std::filesystem::path& file);
// Gives the file's keys as they are replaced, within a second. While it is unusable, the last good ones stay.
std::shared_ptr<store::KeySource> FollowStoreKeys(const std::filesystem::path& file);
void WriteStoreKeys(const std::filesystem::path& file, const store::Credentials& keys);
// If the environment asks for a role, puts that wish in the file and returns true.
bool WriteStoreRole(const std::filesystem::path& file);

}  // namespace varve::cluster
