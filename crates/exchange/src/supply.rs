//! The certified supply of each asset, which only its issuer changes.

use jonquil_types::Address;

use crate::execution::require_condition;
use crate::genesis::sum_balances;
use crate::ledger::{Ledger, SCHEMA_INVARIANT};
use crate::schema::{ASSET_TAG, BALANCE_TAG, Balance, PARAMETERS_KEY, SUPPLY_TAG, build_numbered_key};
use crate::{AssetDefinition, AssetId, FailureReason, Parameters, QUOTE_ASSET, Receipt};

impl Ledger<'_, '_> {
    /// Sums the balances once in a chain's life. The genesis state has no supplies, so its root is the same under
    /// every rules version. It must precede the block's writes of balances, which it reads from the overlay.
    pub(crate) fn initialize_supplies(&mut self) {
        if self.overlay.get_value(&build_numbered_key(SUPPLY_TAG, QUOTE_ASSET)).is_none()
            && let Some(Parameters { asset_count, .. }) = self.get_entry(PARAMETERS_KEY)
        {
            let totals = sum_balances(asset_count, self.overlay.iter_prefix(&[BALANCE_TAG], &[BALANCE_TAG]));
            for (asset, total) in (0..).zip(totals.expect(SCHEMA_INVARIANT)) {
                self.put_entry(&build_numbered_key(SUPPLY_TAG, asset), &total);
            }
        }
    }

    pub(crate) fn mint_amount(
        &mut self,
        to: Address,
        asset: AssetId,
        amount: u64,
    ) -> Result<Receipt, FailureReason> {
        self.check_issuer(asset)?;
        require_condition(self.can_have_balance(to, asset), FailureReason::StateFull)?;
        self.open_recipient_balances(to, asset, 0)?;
        self.credit_free(to, asset, amount.into());
        Ok(self.change_supply(asset, amount.into()))
    }

    pub(crate) fn burn_amount(&mut self, asset: AssetId, amount: u64) -> Result<Receipt, FailureReason> {
        self.check_issuer(asset)?;
        let debit = Balance { free: amount.into(), held: 0 };
        require_condition(
            self.get_balance(self.account, asset).free >= debit.free,
            FailureReason::InsufficientBalance,
        )?;
        self.change_balance(self.account, asset, Balance::default(), debit);
        Ok(self.change_supply(asset, -i128::from(amount)))
    }

    fn check_issuer(&self, asset: AssetId) -> Result<(), FailureReason> {
        let definition: Option<AssetDefinition> = self.get_entry(&build_numbered_key(ASSET_TAG, asset));
        require_condition(definition.and_then(|it| it.issuer) == Some(self.account), FailureReason::NotIssuer)
    }

    fn change_supply(&mut self, asset: AssetId, change: i128) -> Receipt {
        let key = build_numbered_key(SUPPLY_TAG, asset);
        let supply: u128 = self.get_entry(&key).expect(SCHEMA_INVARIANT);
        self.put_entry(&key, &supply.checked_add_signed(change).expect("an overflow takes 2^64 mints"));
        Receipt::EMPTY_SUCCESS
    }
}
