use serde::{Deserialize, Serialize};

/// A message between two nodes. Drivers only carry it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(u8);
