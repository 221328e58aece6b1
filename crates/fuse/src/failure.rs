//! Errors become error numbers here, and nowhere else.

use fuser::Errno;
use sixfold_fs::{Error, LogError};

pub(crate) type Result<T> = std::result::Result<T, Failure>;

/// Why a request failed.
pub(crate) enum Failure {
    /// The operation failed on the volume.
    Volume(Error),
    /// The mount refused the request without asking the volume.
    Refused(Errno),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Volume(error)
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Refused(errno)
    }
}

impl Failure {
    /// What the program is told.
    pub(crate) fn errno(&self) -> Errno {
        match self {
            Self::Volume(error) => errno(error),
            Self::Refused(errno) => *errno,
        }
    }

    /// Whether the error tells a program what the volume holds, as `ENOENT` does.
    pub(crate) fn shows_volume(&self) -> bool {
        matches!(self, Self::Volume(_)) && self.cluster_error().is_none()
    }

    pub(crate) fn is_lost_lock(&self) -> bool {
        matches!(self, Self::Volume(Error::FileLockLost(_)))
    }

    /// What the operator is told, if the fault lies with the cluster and not with the program.
    pub(crate) fn cluster_error(&self) -> Option<&Error> {
        let Self::Volume(error) = self else { return None };
        [Errno::EIO, Errno::EROFS, Errno::ENOSPC].contains(&errno(error)).then_some(error)
    }
}

fn errno(error: &Error) -> Errno {
    match error {
        Error::NotFound => Errno::ENOENT,
        Error::Exists => Errno::EEXIST,
        Error::NotDirectory => Errno::ENOTDIR,
        Error::IsDirectory => Errno::EISDIR,
        Error::NotEmpty => Errno::ENOTEMPTY,
        Error::NameTooLong => Errno::ENAMETOOLONG,
        Error::Invalid => Errno::EINVAL,
        Error::NotPermitted | Error::Sealed => Errno::EPERM,
        Error::InUse => Errno::EBUSY,
        Error::WritesLost(_) => Errno::EIO,
        Error::Denied | Error::Undetermined(_) => Errno::EACCES,
        Error::TooManyLinks => Errno::EMLINK,
        Error::FileTooLarge => Errno::EFBIG,
        Error::ValueTooLarge => Errno::E2BIG,
        Error::TooManyFileLocks => Errno::ENOLCK,
        Error::NothingAhead => Errno::ENXIO,
        Error::QuotaExceeded => Errno::EDQUOT,
        Error::OtherProject => Errno::EXDEV,
        Error::NoXattr => Errno::ENODATA,
        // The kernel answers this by walking the path again, if the call had one.
        Error::Gone(_) | Error::StaleName(_) => Errno::ESTALE,
        Error::NoInodeNumbers | Error::Log(LogError::Full(_) | LogError::Reclaiming(_)) => Errno::ENOSPC,
        Error::Log(
            LogError::ReadOnly { .. }
            | LogError::Unadmitted(_)
            | LogError::LostData { is_readable: true, .. },
        ) => Errno::EROFS,
        Error::FileLockLost(_) | Error::Conflict(_) | Error::TooManyRetries(_) | Error::Log(_) => Errno::EIO,
    }
}
