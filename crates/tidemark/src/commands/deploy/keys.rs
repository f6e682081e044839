//! The authority and the secrets in `deploy`'s own folder, and their rotation.
//!
//! A rotation has four steps, and each node is given each in turn. Nodes that are one step apart accept each other:
//!
//! | step | nodes present | nodes accept | the client port shows | operators present |
//! | --- | --- | --- | --- | --- |
//! | `trust` | the old | both | the old | the old tokens |
//! | `switch` | the new | both | the old | the old tokens |
//! | `shut` | the new | the new | the old | the new |
//! | `finish` | the new | the new | the new | the new |
//!
//! So shutting a thief out waits for no terminal, and no new token is sent to a node that only the old authority vouches for.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use tidemark_server::{AUTHORITY_FILE, Authority, NodeSecrets, Secrets, Trust, private_files};

use crate::out_folder;
use crate::survey::{Member, ask_each};

/// Those that a rotation replaces.
pub const KEY_FILES: [&str; 3] = [AUTHORITY_FILE, "authority.key", "secrets.toml"];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, ValueEnum)]
pub enum Step {
    /// Makes the new ones, and has the nodes accept them too
    Trust,
    /// Has the nodes use the new ones
    Switch,
    /// Has them refuse the old ones, which shuts a thief out
    Shut,
    /// Shows terminals the new authority, which they must have by now
    Finish,
}

pub struct Keys {
    /// None if no rotation is under way.
    pub step: Option<Step>,
    current: Generation,
    next: Option<Generation>,
}

struct Generation {
    authority: Authority,
    secrets: Secrets,
}

impl Step {
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().into()
    }

    pub fn after(step: Option<Self>) -> Self {
        match step {
            None | Some(Self::Finish) => Self::Trust,
            Some(Self::Trust) => Self::Switch,
            Some(Self::Switch) => Self::Shut,
            Some(Self::Shut) => Self::Finish,
        }
    }
}

impl Keys {
    /// Makes the first ones, if `home` has none.
    pub fn load(home: &Path, injects_faults: bool) -> anyhow::Result<Self> {
        let (mut step, next_folder) = (read_step(home)?, home.join("next"));
        for file in KEY_FILES.map(|name| next_folder.join(name)).iter().filter(|_| step.is_some()) {
            ensure!(file.exists(), "{} is missing, in the middle of a rotation; put it back", file.display());
        }
        let load = |folder: &Path| {
            let (authority, mut secrets) =
                (Authority::load_or_generate(folder)?, Secrets::load_or_generate(&folder.join("secrets.toml"))?);
            if !injects_faults {
                secrets.fault_token.clear();
            }
            anyhow::Ok(Generation { authority, secrets })
        };
        // This can be cut short and done again.
        if step.take_if(|step| *step == Step::Finish).is_some() {
            let secrets = with_login_of(
                &Secrets::load(&home.join("secrets.toml"))?,
                Secrets::load(&next_folder.join("secrets.toml"))?,
            );
            secrets.replace(&home.join("secrets.toml"))?;
            for name in &KEY_FILES[..2] {
                private_files::replace(&home.join(name), &fs::read_to_string(next_folder.join(name))?)?;
            }
            fs::remove_file(step_file(home))?;
            fs::File::open(home)?.sync_all()?;
            fs::remove_dir_all(&next_folder)?;
        }
        let (current, next) = (load(home)?, step.map(|_| load(&next_folder)).transpose()?);
        let next = next.map(|next| Generation { secrets: with_login_of(&current.secrets, next.secrets), ..next });
        Ok(Self { step, current, next })
    }

    /// Records that the rotation in `home` goes on to `step`.
    pub fn advance(home: &Path, step: Step) -> anyhow::Result<()> {
        if step == Step::Trust {
            let next = home.join("next");
            // What an earlier rotation has left there is in use, or has been.
            if next.exists() {
                fs::remove_dir_all(&next)?;
            }
            out_folder::make_private(&next)?;
            Authority::load_or_generate(&next)?;
            Secrets::load_or_generate(&next.join("secrets.toml"))?;
        }
        private_files::replace(&step_file(home), &step.name())
    }

    /// Fails unless each of `members` has loaded this step's files, since one that has not would be cut off by the next.
    pub async fn check_loaded<'a>(&self, members: impl Iterator<Item = &'a Member>) -> anyhow::Result<()> {
        let (trust, wanted) = (Trust::of(&self.authorities_of_nodes())?, self.step.map(Step::name));
        let ask = |Member { name, admin, .. }| {
            let (admin, wanted) = (admin.with_tls(Some(&trust), &name), wanted.clone());
            async move {
                match admin.status().await {
                    Ok(status) if status.rotation == wanted => None,
                    Ok(_) => Some(format!("\n  {name} has not loaded its last folder")),
                    Err(error) => Some(format!("\n  {name} cannot be asked: {error:#}")),
                }
            }
        };
        let lagging = String::from_iter(ask_each(members, ask).await.into_iter().flatten());
        ensure!(
            lagging.is_empty(),
            "the next step would cut nodes off, so nothing has been changed:{lagging}\nInstall their folders and reload them. Name a \
             node that is stolen or lost with --without. If this machine cannot reach the nodes, give --unchecked"
        );
        Ok(())
    }

    /// The one that vouches for nodes and administrators.
    pub fn signer(&self) -> &Authority {
        &self.from(Step::Switch).authority
    }

    /// The one that vouches for client ports, if that is another.
    pub fn signer_for_clients(&self) -> Option<&Authority> {
        (self.step >= Some(Step::Switch)).then_some(&self.current.authority)
    }

    /// The one that vouches for admin ports, if that is another.
    pub fn signer_for_operators(&self) -> Option<&Authority> {
        (self.step == Some(Step::Switch)).then_some(&self.current.authority)
    }

    pub fn authorities_of_nodes(&self) -> String {
        if self.step == Some(Step::Shut) { self.signer().certificate().into() } else { self.authorities_of_clients() }
    }

    pub fn authorities_of_clients(&self) -> String {
        [&self.current].into_iter().chain(&self.next).map(|it| it.authority.certificate()).collect()
    }

    pub fn secrets_of_operators(&self) -> &Secrets {
        &self.from(Step::Shut).secrets
    }

    pub fn secrets_of_node_at(&self, site: &str) -> NodeSecrets {
        let other = match self.step {
            Some(Step::Trust) => self.next.as_ref(),
            Some(Step::Switch) => Some(&self.current),
            _ => None,
        };
        let own = self.from(Step::Switch).secrets.for_node_at(site);
        own.rotating(self.step.map(Step::name).as_deref(), other.map(|it| it.secrets.for_node_at(site)))
    }

    /// The next generation from `step` on, and else the current one.
    fn from(&self, step: Step) -> &Generation {
        self.next.as_ref().filter(|_| self.step >= Some(step)).unwrap_or(&self.current)
    }
}

/// No node has the first administrator's password, and two cannot overlap.
fn with_login_of(current: &Secrets, next: Secrets) -> Secrets {
    Secrets { client_user: current.client_user.clone(), client_password: current.client_password.clone(), ..next }
}

fn step_file(home: &Path) -> PathBuf {
    home.join("rotation")
}

fn read_step(home: &Path) -> anyhow::Result<Option<Step>> {
    let file = step_file(home);
    let read = || Step::from_str(fs::read_to_string(&file)?.trim(), false).map_err(anyhow::Error::msg);
    file.exists().then(read).transpose().with_context(|| file.display().to_string())
}
