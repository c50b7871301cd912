#pragma once

#include "sim/meta_coordinator.h"

namespace varve::sim {

// Harms one deployment at random, and undoes each harm after a while.
class Faults {
 public:
  Faults(Surroundings& surroundings, const Deployment& deployment, Duration max_length);

  // Draws what the network and the store do to every message and request.
  void WorsenConditions();
  void HarmAnything();
  // Crashes or pauses the host, or cuts it off from some peers or from the store.
  void Harm(Host& host);
  void StopStore();
  // Undoes everything now.
  void Heal();

 private:
  void Crash(Host& host);
  void Partition(const std::vector<Host*>& side);
  void JumpClock();
  void NoteClocks();
  // Once the fault has lasted a while, unless all has been healed by then.
  void Later(Event undo);

  Surroundings& s_;
  Random& random_;
  const Deployment& deployment_;
  const std::vector<Host*> hosts_;
  const Duration max_length_;
  // The only one whose clock may run ahead. No median can outvote a majority.
  const Host* const fast_clock_;
  bool healed_ = false;
};

}  // namespace varve::sim
