//! How a container image says that its programs should run. It is kept in the tree, as the fixed
//! path is, so every fork and every base that is committed from one carries it along.

use bytes::Bytes;
use forklog_core::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{Key, Tree, WORKSPACE_INO};

const VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageConfig {
    /// Each is `NAME=VALUE`.
    pub env: Vec<String>,
    /// It is empty if the image names none.
    pub working_dir: String,
    /// A user's name or number, and perhaps a colon and a group's. It is empty for root.
    pub user: String,
}

impl ImageConfig {
    /// The key and the value that hold it in a tree.
    pub fn item(&self) -> (Bytes, Bytes) {
        (key(), postcard::to_extend(self, vec![VERSION]).expect("its lengths are known").into())
    }
}

impl Tree {
    /// It is `None` unless the tree comes from an image.
    pub async fn image(&self) -> Result<Option<ImageConfig>> {
        let malformed = || Error::corrupt("a stored image configuration is malformed");
        match self.raw().get(&key()).await?.as_deref() {
            None => Ok(None),
            Some([VERSION, rest @ ..]) => {
                postcard::from_bytes(rest).map(Some).map_err(|_| malformed())
            }
            Some([version, ..]) => Err(Error::unknown_version("an image configuration", *version)),
            Some([]) => Err(malformed()),
        }
    }
}

fn key() -> Bytes {
    Key::Xattr { ino: WORKSPACE_INO, name: Bytes::from_static(b"image") }.encode()
}
