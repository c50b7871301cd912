#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace varve::fuzz {

// A parser under test. `run` may throw varve::Error to refuse its input; anything else that goes wrong is a bug.
struct Target {
  void (*run)(std::string_view input);
  // Inputs that `run` accepts, made by today's writers so that they follow the formats.
  std::vector<std::string> (*seeds)();
};

inline std::map<std::string, Target>& Targets() {
  static std::map<std::string, Target> targets;
  return targets;
}

inline bool Register(std::string name, Target target) { return Targets().emplace(std::move(name), target).second; }

// Takes a choice from the front of the input.
inline size_t TakeByte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  return byte;
}

}  // namespace varve::fuzz
