package api

import (
	"bytes"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/api/readin"
	"tally/ledger"
	"tally/verify"
)

// Execute implements LedgerService.
func (s *Server) Execute(ctx context.Context, m *tallyv1.LedgerCommand) (*tallyv1.ExecuteResponse, error) {
	caller, err := admit(ctx, submitters)
	if err != nil {
		return nil, err
	}
	data, err := ledgerfields.Encode(m)
	if err == nil {
		err = s.checkHold(data, m.GetReadIn())
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	command := &tallyv1.Command{Id: m.GetId(), Data: data, Attachment: []byte(m.GetMemo()), Confirm: s.Replica.Attests()}
	if m.GetOpen() != nil && s.Replica.View().Facts.Rules() >= verify.ThirdRules {
		command.Data = ledger.NameOwner(data, caller.Name)
	}
	saved, err := s.Submit(ctx, &tallyv1.SubmitRequest{Command: command})
	if connect.CodeOf(err) == connect.CodeAlreadyExists && !bytes.Equal(command.GetData(), data) { // It may be a resend from before the switch.
		command.Data = data
		saved, err = s.Submit(ctx, &tallyv1.SubmitRequest{Command: command})
	}
	if err != nil {
		return nil, err
	}
	result, err := ledger.ResultOf(command.GetData(), saved.GetEntry().GetResult())
	if err != nil {
		return nil, failure(err)
	}
	response := &tallyv1.ExecuteResponse{Entry: saved.GetEntry(), Certificate: saved.GetCertificate(), Code: result.Code.String()}
	if result.Entry != 0 {
		response.FirstEntry = &result.Entry
	}
	if result.Leg != 0 {
		response.Leg = &result.Leg
	}
	return response, nil
}

func (s *Server) checkHold(command []byte, readIn string) error {
	var cluster verify.ClusterID
	if readIn != "" {
		if err := cluster.UnmarshalText([]byte(readIn)); err != nil {
			return fmt.Errorf(`"read_in": %w`, err)
		}
	}
	return readin.CheckHold(s.Replica.Trust().History(), command, cluster, `"read_in"`)
}

// Open implements LedgerService.
func (s *Server) Open(ctx context.Context, m *tallyv1.OpenRequest) (*tallyv1.OpenResponse, error) {
	open := &tallyv1.OpenCommand{Account: m.Account, Count: m.GetCount(), Owner: m.GetOwner(), Issuing: m.GetIssuing(), Amount: m.Amount, From: m.From, ToBeInvited: m.GetToBeInvited()}
	done, err := s.Execute(ctx, &tallyv1.LedgerCommand{Id: m.GetId(), Memo: m.GetMemo(), Kind: &tallyv1.LedgerCommand_Open{Open: open}})
	return &tallyv1.OpenResponse{Entry: done.GetEntry(), Certificate: done.GetCertificate(), Code: done.GetCode()}, err
}

// Transfer implements LedgerService.
func (s *Server) Transfer(ctx context.Context, m *tallyv1.TransferRequest) (*tallyv1.TransferResponse, error) {
	transfer := &tallyv1.TransferCommand{From: m.From, To: m.To, Amount: m.Amount, Asset: m.GetAsset()}
	done, err := s.Execute(ctx, &tallyv1.LedgerCommand{Id: m.GetId(), Memo: m.GetMemo(), Kind: &tallyv1.LedgerCommand_Transfer{Transfer: transfer}})
	return &tallyv1.TransferResponse{Entry: done.GetEntry(), Certificate: done.GetCertificate(), Code: done.GetCode()}, err
}
