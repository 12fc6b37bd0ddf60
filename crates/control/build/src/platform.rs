//! What `--platform` names, in the form that Docker gives it.

use std::fmt;

use forklog_core::{Error, Result};
use forklog_tree::{native_architecture, oci_architecture};

const TEXT_BYTES_MAX: usize = 64;

#[derive(Clone)]
pub struct Platform {
    pub architecture: String,
    /// It is empty for an architecture's usual one, except that `arm` has `v7`.
    pub variant: String,
}

impl Platform {
    pub fn native() -> Self {
        Self::new(native_architecture(), "")
    }

    pub fn parse(text: &str) -> Result<Self> {
        let short = Some(text).filter(|it| it.len() <= TEXT_BYTES_MAX).unwrap_or_default();
        match Vec::from_iter(short.to_ascii_lowercase().split('/'))[..] {
            ["linux"] => Ok(Self::native()),
            ["linux", name] | [name] if !name.is_empty() => Ok(Self::new(name, "")),
            ["linux", name, variant] if !name.is_empty() => Ok(Self::new(name, variant)),
            _ => Err(Error::invalid(format!("{text:?} is not a platform such as linux/amd64"))),
        }
    }

    fn new(architecture: &str, variant: &str) -> Self {
        let architecture = oci_architecture(architecture);
        let variant = match (architecture, variant.strip_prefix('v').unwrap_or(variant)) {
            ("arm", "") => "v7".into(),
            (_, "") | ("amd64", "1") | ("arm64", "8" | "8.0") => String::new(),
            ("arm" | "arm64", number) => format!("v{number}"),
            _ => variant.into(),
        };
        Self { architecture: architecture.into(), variant }
    }

    /// A base does not say which variant its image is for, so only the usual one can be asked for.
    pub fn check_usual(&self) -> Result<()> {
        match self.variant == Self::new(&self.architecture, "").variant {
            true => Ok(()),
            false => Err(Error::invalid(format!(
                "choosing an image for the variant {self} is not supported"
            ))
            .with_hint(
                "pull it with that --platform, and give this FROM a --platform with no variant",
            )),
        }
    }
}

impl fmt::Display for Platform {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { architecture, variant } = self;
        write!(out, "linux/{architecture}{}{variant}", if variant.is_empty() { "" } else { "/" })
    }
}
